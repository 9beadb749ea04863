# Open: repair postdates earlier versions

After every disk had been refilled, a restore gave 3 of 24 files older content than they had at the time asked for, without `inexact`.
By reading, `rebuilding._offered` subtracts a listed age from the clock at adoption, so each repair moves a version's end later by its own wait.
`tests/versions/test_gaps.py` shows it. [A patch](../patches/age-from-the-listing.patch) counts from the listing. With it that test passes, and so does the rest of `tests/versions`. Nothing else has been run on it.
