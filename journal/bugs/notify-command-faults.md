# `--notify` left hung mailers running, and let a server's name become a command

**Found by** a review of 0.8.0, and a tester who compared it with public reports on other monitors.

| How it showed | Cause | Fix |
|---|---|---|
| A pipeline that hung stayed, and another began every ten minutes | Only the shell was killed | The command has a session of its own, and all of that is killed |
| A server named `~!echo hi` began a line of the report, which some mailers run | Lines began with the name | They begin with `Server`, and a name or contact cannot begin another |
| The watch ended silently when its member was rekeyed | Only "unavailable" was reported | A refusal is reported at once |
| `ok` was sent while a server could not get earlier versions | The verdict ignored that state | It is a warning |

**Left.** The page is not refreshed while the command runs, which is at most a minute in ten.

**Tests.** `operations/test_notifying.py`
