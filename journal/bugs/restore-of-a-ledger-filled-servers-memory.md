# One restore of a much edited ledger took servers to 2 GB, and did not end

**Found** by an independent tester of the system's limits. After 60,000 scattered edits, one `restore --dry-run` made a server of 100 MB grow by 756 MB. A real restore had not ended after ten minutes, and one of a file with over 65,536 separate pages of zeros could never be committed.

**Cause.** Each request that came while a view was being built built its own, and a cycle kept the spare ones until a full collection. Each proof hashed all windows again. The device fetched and sent each edit by itself, to ten holders.

**Fix.** Requests share one build, large builds take turns, and the cache is bounded by size. A view indexes its tips in one sorted array, remembers the nodes above windows, and reads the anchor once for each request. A restore sends at most 8,192 runs, by also sending the shortest stretches between them, and makes holes only of the longer runs of zeros. Where a sample shows dense edits, it takes whole windows and compares no leaves.

| Option | Verdict |
|---|---|
| One part for each edit | A million messages for 100,000 edits |
| Several saves of 256 chunks | Readers would see half a restore |
| Several runs in one part | A change of protocol. It would send the least, and is the better answer on a thin line |
| Always whole segments of 32 chunks | 5,000 edits would send 550 MB, where bridging sends about 20 |

**Cost.** A restore of very many edits sends up to the whole file, and the version that it replaces then takes as much of history. `bench/restores.py` times it. One view of a file of 4 GiB in which every other chunk was edited would still take about 200 MB.

**Test:** `tests/versions/test_large_pasts.py`.
