# `history` and `cap` failed or stalled in a directory with over 1,024 changes

**Found** by an independent tester of the system's limits. They said that fewer than three shares were in reach, after up to 220 s, with all ten servers up.

**Cause.** Both read every version that was listed, and holders dropped the surplus meanwhile. The device then looked for the chunks in all other versions. Each holder stacked all later undos for each version, and the device copied the whole listing for each.

**Fix.** When a fetch fails, the device lists again, and passes over a version that has been dropped. The search for former keys then compares the next version with the one before, so it misses no key, and it reads eight versions at once. The version that was current at the listing is fetched as an earlier one once it has been replaced. The first fix missed that, and still failed on real servers. A holder skips the undos that earlier ones cover.

**Test:** `tests/versions/test_large_pasts.py`.
