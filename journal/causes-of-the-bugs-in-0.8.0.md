# What the bugs of 0.8.0 have in common

Release 0.8.0 admitted about 160 bugs and limits, and independent testers then found 78 more. Two readings of the source looked for shared causes, so that each could be ended by one rule. Random faults found almost none of the 78. They lay where two features meet, at a midnight, near the quota, or at size.

Of 847 entries in `bugs/`, 397 mention a move, a rename, the trash, a hard link or unsharing. The usual mistake is a feature that forgets another.

## The causes

| Cause | The rule that would end it | State |
|---|---|---|
| A save deleted trash on a guess of the member's total | No save deletes trash | Done |
| A key stood for a file's place, its identity and its version | Lasting ids | Done |
| What a holder must keep was taken for what the file contained | Believe only witnesses | Done |
| Each hidden file had its own code, and `revive` and `rekey` listed them by hand | [One table](bugs/sharing-and-links-stayed-broken-after-revive.md) | Done |
| A full disk took some changes and not others | A store takes its room beforehand | Begun |
| Keys cross the edge of a share, and separate searches try to catch each way | Whatever crosses is copied to fresh keys, without history | Begun |
| Front ends do not know which version a program has | In doubt, refuse or keep both | Begun, for databases |
| Changes of membership run against short deadlines, and are repeated when servers are busiest | Lateness only lengthens waits, and finished work is kept | Open |
| A save that never returned must still be shown | Show the newest version that has a notice | Open, and only argued |
| Four answers are believed | Demand seven | Rejected, below |

## Seven answers for a read

A read that hears four to six holders can be old if one of them lies or has forgotten, and the others missed the save. In a trial, two lines of `protocol/file/reading.py` demanded seven witnesses. The four expected failures of that kind then passed, among them the one with four revoked servers that still run. No other test was run.

It was rejected. A grid of ten would stop reading with four servers down, and reading from four is a requirement. With four answers, a lying holder cannot be told from six dead ones. So this stays a limit, and the README names it.

## Limits that are not sound

The page of limits called several wrong answers impossible to prevent, although a refusal or a wait would prevent them: a Parquet or Dask query that mixes versions, a reader on a mount that gets half of a save, an outdated mapping that overwrites one, a `once` edit that is applied by cap and again by path, and a lost group that a liar helps to bring back. An editor's save over a change that it never opened can be caught in part.

These were judged sound: a lock on a directory, which Linux does not pass on; a call that goes on in both copies of a cloned process; a holder that codes its share from its fellows'; and eight councillors who take a group over, since the one cure that was tried blocked saves after storms.

## What the suite did not see

No test on real processes spanned a midnight. About 680 of 1,590 simulated tests skipped the closing check that stored shares are valid, along with convergence. Seven expected failures accepted any crash. No stored grid had a share, a link or a hold.
