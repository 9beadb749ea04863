# Three faults in how a late server puts writes off

All came with [the queue](../late-servers.md), and none was released. They were found by reading it and then shown in the simulator. None lost an edit or gave a wrong answer.

| How it showed | Cause | Fix |
|---|---|---|
| With three liars and one late holder, or one liar and three late ones, no save was confirmed. After 10 s its outcome was unknown | A notice proves that seven have acknowledged the write, but not that seven will store the notice. The liars refused that, and the late holder put off every new attempt too | A device that falls short sends the notice again to those that put it off. They then store the file's writes and answer. A save and a creation take 0.8 s together, or 15 to 20 s if the liars stay silent |
| A save that needed a weak server waited 8.8 s, until another member stopped saving another file | The server worked on the first needed file until none of its writes was left, and each new write joined that line | Needed files take turns, and that save takes 1.4 s. Once seven others save a file again, its new writes are put off again. That took the wait of another file of the *same* device from 10.2 to 2.8 s |
| A member could make a server keep 2 MB for a charge of about 1 KB | The notice that is kept with a write was not counted, and it is not checked until its turn | It counts toward the room |

Those 2.8 s remain. While a server stores a needed file's old writes, it takes up only one new request of a member for every two of them.

**What held.** A write that is stored after a rival's claim leaves that claim standing. One is dropped after its member's revocation, a handover of the slot, or a deletion.
No device takes a refusal for proof that nothing was stored, since liars could always refuse and keep. `model/notices.py` now has put-off writes, and loses a save if `busy` counts as a yes.

**Why the random schedules had not tested this.** Their work takes no time, so only one of the first 17 queued any request. The kind `late` slows the queues of up to six holders amid all the usual faults.

**Tests.** `tests/simulation/test_put_off_writes.py`, and `tests/simulation/lateness.py`.
