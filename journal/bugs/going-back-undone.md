# *Go back in time* said that files were put back when they were not

**Found by:** an independent tester of the app.

**How it showed:** A paused folder later sent its scrambled files over the restored ones. A colleague's share among the files stayed scrambled, with no word. And an upload promised that the old content "is kept under Versions", though it could give way within minutes.

**Cause:** The page looked only at the grid's list of changes. The question ignored history's allowance.

**Fix:** Going back has this device's folders forget their unsent changes there, so edits become conflict copies and deletions are undone. Work that is written afterwards is sent. That was at first told by the time of any change, so that a `chmod` had a scrambled file sent, as a tester suspected. The preview says so, and names each share with its own button. The upload's question states the allowance; what history keeps is unchanged.

**Cost:** The scrambled copies are uploaded as conflicts. Other devices still send what they have.

**Test:** `tests/app/test_true_words.py`, the tests on `going_back`.
