# One program's lock covered another's write to a mapping

A program has a file open, and another device saves it. A second program on the first device takes a lock, and the first writes to its mapping without one.
The write replaced bytes of the other device's save, and nobody was told. `one-inode.md` closed one of four orders, and left two expected failures.

**Cause.** Both programs have one kernel inode. A changed page comes back through the descriptor that mapped the file last, whoever changed it.
So the mount gets the same messages whether the holder wrote or the bystander did.

We had trusted that descriptor a little: a page was refused if it was outdated and had never locked. That was a second bug. Of four programs that mapped
a counter and locked properly, one got `ESTALE` because its neighbour had not had its first turn yet.

## Options

Only the last was built. The others fell to reasoning about the kernel.

| Option | Verdict |
|---|---|
| Refuse every page while an outdated descriptor is open | Fails two programs that lock and take turns with another device |
| Give the holder another inode | No help if both opened before the save: a descriptor cannot change its inode |
| An inode for each process | The design that `one-inode.md` removed. Two copies of a page cannot be merged |
| See who reads the page after the cache is dropped | Only the first to touch it sends a read |
| Look in the bystander's page tables (`smaps`, `pagemap`), and refuse | Exact while the evidence lasts. `munmap`, `madvise`, reclaim and our own dropping of the cache all erase it before the page arrives |
| Always keep the overwritten version as a conflict | Safe and simplest. Programs that lock properly would get a whole copy at each change of device |
| Keep it unless no bystander has had a page fault | Chosen |

After the cache is dropped, touching a mapping takes a fault, and a process's count of faults never falls. A changed count proves nothing, so it is no ground
for a refusal, but an unchanged one is an alibi. A process that has ended, or an opener that cannot be seen, has none. One copy is kept for each version that the node moves to.
A bystander's own lock would end the suspicion, so the dirty pages are collected before it is granted.

Watching only those who opened the file would miss a child that has inherited the mapping. So all processes are searched when the node moves, but only if the file is
mapped, or was written through a mapping, and someone other than the locker has it open for reading and writing. Without a search the version is kept.

## Cost

Two mounts and ten servers on one busy machine, with about 650 processes. On each mount two programs take 25 turns each, with random pauses (up to 2 s, or 0.6 s for SQLite).
Before and after alternated. Every run counted to 100 with no error.

| Load | Seconds before | Seconds after | Conflicts after |
|---|---|---|---|
| SQLite, rollback journal, `mmap_size` set | 20.6, 13.6, 15.4 | 16.6, 16.5, 14.7 | none |
| SQLite, WAL | 21.8, 16.7, 17.6 | 20.8, 19.2, 15.9 | none |
| A mapped counter under `flock`, idle between turns | 28.0, 28.9, 27.0 | 40.7, 38.4, 35.0 | none |
| The same, touching new memory between turns | 29.4, 26.8, 32.2 | 42.2, 36.4, 35.9 | 19, 12, 29, all needless |

The search took 0.26 to 0.32 s there. We guessed that skipping sockets by `readlink` would shorten it. It took 0.29 to 0.36 s, so that went again.

The needless copies are the price of never guessing. Keeping one only if the page changes bytes that the other device changed would spare workers that each have their own part of a file,
though not a counter. It needs every outdated descriptor's version pinned, also for each idle SQLite connection, so we did not build it.

Later we built the look in the page tables, as a second alibi: a bystander with no resident page of a shared mapping. The needless copy went away. But in four of the 16 orders below, those with `madvise` or a lock after the write, the colleague's save was overwritten with no copy. So that is undone.

## Tests

`tests/mount/test_bystanders.py` replaces the expected failures. They asked for a refusal, and had holder and bystander in one process, whose lock covers all its descriptors.
The new test uses separate processes in 16 orders, and asks for the other device's version, whole, among the conflicts. All 16 failed before.
