# A group's decisions as one pure function

## The problem

When to poll, who leads, which slots are vacant and whose turn it is to renew were decided amid network calls, in `Seat`,
`Duty` and `Replacer`. A rule could be tested only with a simulated grid, at seconds for each case, and the policy for
storms, which was about to change, could not be read in one place.

## What it is now

`protocol/membership/duty.py` has `Duty.step`. It takes an event, the server's conditions and the time, and returns actions
and either a task or a rest. `seating.py` has the rules for a server's own place, `replacing.py` and `renewal.py` those of
the stages, and `server/membership/duty.py` only carries tasks out. The tests in `tests/protocol/test_duty.py` need no servers, and
take 0.2 s together.

| Option | Verdict |
|---|---|
| A generator that yields tasks | The shortest, but its state is in a frame that no test can set up or look at |
| A frozen state that each step copies | `Seating` is read on the path of every request and changed by joins, so it would have two owners |
| One object that each step changes, with a method for each stage | Chosen. It is how h11 and aioquic are built |

The steps inside one join (`joining.py`) stay with the network calls. Their rules were pure already, in `quorum.py`.

## How it was checked

The simulator hashes every frame that it carries. Before any rule was changed, 171 seeded simulations from 16 test files
ran on the code before and after the move. They cover churn, renewal, eras, early votes, doubts and false invitations.
Each had the same hash, the same number of steps and the same final time.
