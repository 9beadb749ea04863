# Shares on the move counted twice against a quota

**Found by** an independent tester of growing grids.

**How it showed.** While a grid grew, 48 MB counted as 67 MB, saves were refused, and the member's trash was deleted to
make room.

**Cause.** Servers charged for every copy on their disks, and the reports are added up.

**Fix.** `Ledger` waives the copies that are not of the slot that the server holds now.

**Cost.** A share is charged to nobody while its new holder has yet to begin it, so `usage` is then too low, as it is
while a disk is refilled. A server scans a group once when it loses the slot.

**Test.** `tests/repair/test_former_holders.py`
