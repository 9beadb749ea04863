# On hard disks, saves failed with six confirmations after the servers were back

**Seen.** In the [power cut at the real size](../work-for-each-file.md), 23 saves failed 10 to 40 s after the return, and five reads found their file undecided. RAM disks showed nothing of it.

**How it was found.** A small run on a busy machine only showed that the machine was busy. So one run at the real size noted every request of each slow save, where each waiting task stood, and who waited how long for each disk.
No save failed in it, but 57 took over 2 s, and all eight that were traced went the same way:

1. Four holders take their slots back. A device that does not know it yet sends its write to the stand-ins, so only six store it.
2. The next attempt builds on that version. The four lack it, and must get it before they can confirm.
3. That repair has its own workers, passes the budget, and asks its sources for records as urgently as a member. But first it compares hashes, and those reads joined the disk's queue for repair, here and at the sources.
4. After a storm that queue has 16 workers and all their fellows' requests in it, and a busy disk gives it one turn in half a second. The mean wait was 3 to 5 s for each read.
5. So the four refuse the write after 5 s, and the device tries again on a still newer version. Readers wait meanwhile, since six holders cannot decide it.

| Option | Verdict |
|---|---|
| All of repair's hash reads go as members' | Sixteen workers would then stand before every member's read |
| A request for hashes says how urgent it is | A change of protocol, and no help once it has queued |
| The repair takes its urgency when it starts | About a fifth of the waiting was in routine jobs that a save came to need later |
| **The disk's queue knows which file a read is for, and moves it up when a save waits. A source hurries with the hashes of a file that has an unfinished save** | Chosen. Filling a share stays where it was |

In the simulator, with such a queue at the four, at the six or at all, the save failed every time. It now takes 0.2 to 1.2 s.

**Test.** `tests/simulation/test_awaited_repair.py`

**Joins waited in the same queue.** The run also showed rows that a returning holder had asked for waiting 7 to 12 s each, so its votes came late. They now have a queue ahead of repair's, within the same quarter of the disk's time.
At members' urgency, a stand-in's adoption of 20,000 rows would have crowded their reads out. In the simulator a holder that had missed eight files was back after 82 to 104 s, and now is after 0.9.
