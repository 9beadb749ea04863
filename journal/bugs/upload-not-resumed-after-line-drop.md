# An upload whose line had dropped was sent again in full

Found by an independent tester of devices.

**How it showed.** A repeat within about a minute sent 3.7 times the file.

**Cause.** The dead connection still looked open, so its upload was not handed over.

**Fix.** An upload of the same device that has been quiet for five seconds goes to a higher version.

**Test.** `tests/simulation/test_repeated_uploads.py`.
