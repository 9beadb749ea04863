# The app's advice could not be followed from its pages

**Found by:** independent testers of the app, some in a browser.

**How it showed:** A deletion made no room for a refused save; the trash could not be emptied; a share's trash could not be found; a new key needed a restart; scrambled notes took three deletions by hand; a moved-out directory got a command that could not run. The recovery code was cut off. Spaces, quotes, an inner folder or an unplugged disk synced the wrong place. A name passed for a code, the login switch stayed on, *Keep both* took `6.tmp`, and *Fetch all of it again* forgot the skips. Going back called an unshared directory "deleted for good".

**Cause:** Each page had its own slip.

**Fix:** Each now has a button, a question or a refusal. Deleting in the app has its folders try again.

**Cost:** A deletion on another device still takes up to half an hour to be tried. *Go back* does not restore a pasted code, which a browser would store.

**Test:** `tests/app/test_true_words.py`, `tests/app/test_desktop.py` and `test_wording.py`.
