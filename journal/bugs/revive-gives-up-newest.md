# `revive` saved a backup's version over the last save, if one of that save's three holders was slow

Found by an independent tester of the operator's tools.

**How it showed.** Seven servers were restored from backups. One of the other three rebooted, or all were slow, and `revive` said
"saved anew" of the older version.

**Cause.** Salvaging falls back on any older version if the newest does not prove three shares just then.

**Fix.** Before it signs, `revive` tries each newer version that is known. It refuses if the silent servers and the unfinished
proofs could make three shares of every chunk, or if three holders are silent after a loss of disks.

**Tried or weighed in vain.** The first fix of [the related bug](revive-rolls-back-unreachable-file.md) left files of an
earlier era unchecked, and counted listed shares, not proved ones.

**Test.** `tests/simulation/test_revivals.py`:
`test_it_does_not_take_a_backups_version_while_a_holder_of_the_last_save_is_out_of_reach`.
