# A table with semicolons and an empty column invited `;Amal`

**Found by** a reviewer of release 0.6.0.

**How it showed.** The lines `;Name` and `;Amal` made a member `;Amal`.

**Cause.** The comma was tried first, and a heading could have any marks around it.

**Fix.** No heading has a separator outside its brackets.

**Test.** `tests/keepers/test_namesakes.py`
