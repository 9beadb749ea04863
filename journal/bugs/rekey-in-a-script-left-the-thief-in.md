# `rekey` in a script left the thief in, and exited with 0

**Found by** a review of the fix for [stolen devices](stolen-device-opened-new-files.md).

**How it showed.** With no terminal and no flag, `rekey` and `join --rekey` installed the key and printed a warning. The stolen device's caps opened all that was saved afterwards.

**Cause.** No answer was taken for a no, so that older scripts would go on working.

**Fix.** Both refuse with exit code 2 before they install the key, so the device saves nothing until its member has chosen. Unsharing unasked would erase history.

**Cost.** Scripts must add `--unshare` or `--no-unshare`, also on a second device: only the new key could tell that the caps have been taken back already.
The script that first showed the app's refusals after a rekey gives no flag, so it now stops there. It passes with `--no-unshare`.

**Test.** `tests/operations/test_stolen_devices.py::test_without_a_terminal_or_a_choice_no_device_gets_a_key_to_save_with`
