# Choosing the home folder uploaded the recovery code

**Found by:** an independent tester of the app.

**How it showed:** *Save as a file*, and then *Use this folder* in the home folder. A colleague with `Downloads` got the code.

**Cause:** Nothing knew of either.

**Fix:** The app refuses the home folder and all above it. Any folder holds back a small file with a recovery code until it is released.

**Cost:** Each new or changed file of up to 64 KiB is read once more. A code inside a compressed document is not seen.

**Test:** `tests/sync/test_staying_out.py`, `test_a_recovery_code_stays_out_until_it_is_released`.
