# Attempts at the known issues about revived names and quotas

All are still open. Each attempt was a small change, run against the tests nearby.

| Issue | Attempt | Result |
|---|---|---|
| K62: a revived name becomes a link | Ignore the verdict of its move | A file that had really been moved away was deleted under its new name. The two cases leave the same traces |
| K62: a dead `ln` blocks `unshare` | Always make the register first | That fixes it, but a killed `ln` then leaks space on any grid (`members/test_directory_races.py`) |
| K76: a copy that its maker cannot free | Refuse to copy a colleague's file | `rm --final` ends as unknown, and the file's caps go on working |
| K76: a tree of several members' files | Let it give way all the same | The colleague's file was deleted. Taking only one's own files out of it was not tried |
