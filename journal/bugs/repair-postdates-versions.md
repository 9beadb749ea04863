# Repair postdated earlier versions

After every disk had been refilled, a restore gave 3 of 24 files older content than they had at the time asked for, without `inexact`.

Holders list a kept version with its age, not its time, so that their clocks need not agree. `rebuilding._offered` subtracted that age from the clock at adoption,
which can be seconds after the listing. So each repair moved the version's end later by its own wait, and repairs from repaired holders added up.
In the end the version seemed to cover the edits after it, which were never kept.

The age now counts from the arrival of the listing. What is left is one message's travel for each repair.
`tests/versions/test_gaps.py` refills every disk twice with headers held back for 2 s, and failed before the change.
