# Lost notices, and deletions that stay

## The problem

Servers acted only on the writer's notice, which is sent once, and gave a deletion no special rank. Four faults followed.
Each is now a script, and the figures are from those scripts on `6204fe5`.

| Fault | Before | Script |
|---|---|---|
| A changed client saves over a deletion, so `unshare` does not end its cap | 10 of 10 holders acknowledge | `test_final_deletions.py`, `cluster/test_blackout.py` |
| All ten lose power within a second of a removal | The old version is still served a minute later, in 6 of 6 cases | `test_lost_notices.py` |
| A deletion's notice is lost; or a writer saves a second deletion above it and dies | All of the file stays charged; or 2,048 bytes on each server | the same |
| A stand-in frees its copy for an unsaved version above the holder's floor | A saved chunk on nine servers, as in schedule 32002549 of `d17c9e3` | the same |

## A lost notice

| Option | Verdict |
|---|---|
| Sync every notice at once | A second sync for each lone save. It still leaves a writer that dies before sending one, and a cut in that millisecond |
| Put the unchecked notice in the log | More work for each save, with the same two gaps |
| Make the notice from seven shares of a secret in the header | It would be signed proof, but needs a new header format |
| Raise an unsigned floor on each server | Summaries hash the floor, and a joining 0.3.0 server would take the difference for a lie |
| **Ask the holders, and free older copies on seven acknowledgements** | Chosen. No new state or message, and nothing on a save's path |

Seven acknowledgements are what the writer had, and a later writer already signs a notice on that evidence. Seven that merely *hold* a
version are not enough: a rival with a higher claim may still save without it. A twin of the version is never freed this way.

The floor then names a version that nobody has. Repair used that one to tell which chunks a new copy may lack, so it now takes the
acknowledged version for that.

The same evidence answers the objection that had kept the stand-in's fault open: a server can still hand over a file whose writer died before its notice.

## A final deletion

The proof is the deletion's header with a signed statement that it is saved. It is applied in one place, to every change of a
server's state, and not in each rule that could add a version or raise the floor.

- **Freezing the state** was the first idea. But 0.3.0 devices save a second deletion above the first to settle an overtaken edit, and
  would have failed. So later deletions are taken. Only the newest is kept, since they are free and could otherwise pile up.
- **The notice alone is not enough.** A watcher with the write cap can save in the round trip between a deletion and its notice, which
  is then out of date. So the notice carries the header, and a server drops what it took meanwhile. This is the one exception to
  "no number falls".
- **`delete` waits for seven to have the notice on disk,** which costs a deletion a second round trip. Evidence frees the space without
  it, but is unsigned, so it cannot convince a reader or be passed on.
- **`unshare` skipped files that looked deleted.** Their deleter could hold the notice back and revive them later, so it now finishes those deletions.

A wrong guess in the checker: it first counted seven acknowledging servers, and so called a version saved that a holder and its
stand-in had under one share number.
