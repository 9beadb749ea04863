# The audit's checks after directories changed to format 3

## 9,783 bytes stayed charged

**Symptom.** Every script that ends by removing everything failed with 9,783 bytes charged, where 5,700 were allowed.

**Cause.** No leak. The member's list of trashes stays, and an empty file costs 5,687 bytes. An emptied directory used to
shrink to nothing, and now keeps its root page of 4,096 bytes, which carries its format. `mkdir`, `put`, `rm` and `rm -r`
on a fresh grid leave 5,687 bytes with 0.5.0 and 9,783 now, with no faults at all.

**Options.** Raising the limit by one page still catches any second file, since two cost 11,374 or more. But the old limit
also proved that the list had no rows, and a page costs the same with rows in it. So the audit now reads the list too,
which must be exactly one empty page. A planted row passes the limit and fails that check.

## The checker excused a refusal from any device

Devices of 0.5.0 should refuse a directory of format 3, so the checker passed over that message. It would have done so for
this release's devices too, and did not require that the refused edit was not applied. Now only a device that runs the
earlier release records the refusal as "unavailable", and the checker has no exception.

## Two names

The scripts allowed a killed move to leave two names, which moves no longer may. `killed_commands`, `cut_off_commands`
and `rotated_logs` now fail on that.
