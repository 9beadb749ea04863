# `doctor` filled its own line, and then advised retiring healthy servers

**How it showed.** Fourteen healthy servers had a roster of 361 KB, the size that 900 servers give it. On a line of 2 Mbit/s, `doctor` said that no server
answered, then that all did, and then that nine should be started or retired with `--gone`. Four of five runs of `join` failed.

**Cause.** The census asked up to 32 servers at once for the whole roster, and allowed 3 s. Fourteen copies take that line 20 s. The abandoned replies kept
arriving, so the next questions timed out too, and a timeout counted as a server that is down.

**Fix.**

- The census first asks for statuses, which have each roster's serial and mark. It fetches a roster from one server at a time, and only one that it lacks.
  No message changed, so this works with older servers.
- A small question's 3 s run from the last reply that any server gave. Each server can prolong that once, so a liar gains little.
- A fetch that is given up ends its session, so that the rest of it stops coming.
- `doctor` names nobody to retire if one of the silent servers has answered in the same run, or if most that did answer took over 1.5 s. It says that the line may be to blame.

`join` and `doctor` now succeed at the first try on that line, with real processes. In the simulator `status` takes under 3 s there, of which the roster is 1.4 s.

**What failed.** The first version gave the roster 3 s from its last piece. At 0.25 Mbit/s it gave up on two servers at about 160 KB each, and heard nothing from the next three.
A server sizes its pieces by its own line, up to 510 KB, and a piece shows only when it is whole. So a roster gets 30 s from its last piece, and 120 s in all.
The cost is that a server which answers for its status and then holds the roster back wastes 30 s.

**Considered.** Advising `--gone` only for servers that other servers miss too. They do not report one that never ran, or one that went before their own restart,
and those are the cases in which the advice is needed most.

**Left.** Rosters still travel whole, and `publish` still sends one to 32 servers.

**Tests.** `tests/operations/test_census.py`.
