# A server that started while reads failed deleted all its packs

Found by an independent tester of disks.

**How it showed.** One second of EIO at the start, with every byte sound, lost every file of a local grid.

**Cause.** A failed read gave zeros. Recovery found no manifest and no catalog, took the folder for new, and removed the packs
that no row used.

**Fix.** `Volume.try_read` says which blocks failed. The store does not open if no manifest is sound and one failed, if a cell
failed in one catalog mirror and is not sound in the other, if more than one block failed where the log's frames lie or could go
on, or if a conversion met an error. Three more places had the same mistake. The log was read twice, and the second reading
written back; it is now read once. A last frame with an unreadable block passed for a torn one. A file of graves was removed after
one failed read; the store now tries for a minute, and then stops.

**Tried or weighed in vain.** Nothing tells a passing error from a lasting one, so retrying for a while and then going on would
only have made the loss rarer.

**Cost.** Lasting bad sectors in both mirrors keep a server down until its volunteer copies the folder with `ddrescue`, which
turns them into the zeros that the store can judge. The start holds both log files in memory.

**Test.** `tests/store/test_read_errors.py`: `test_a_start_that_cannot_read_refuses_and_gives_nothing_up`,
`test_graves_outlast_read_errors`.
