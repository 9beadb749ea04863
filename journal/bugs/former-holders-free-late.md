# Two former holders kept a megabyte of deleted files

**Seen** once in three runs, with no record of the state. We could not make it happen again, so the cause below is inferred.

**Tried.** A grid of real servers grew from 10 to 50 while three restarted and seven died, and then all files were deleted. No share was left, in three runs of three.
In the simulator, files with earlier versions were deleted while their hand-over was held up. In 12 seeds of 12 the shares went within 20 to 90 s. In eight, some servers kept a last pack of 12 kB, and those that we opened had nothing live in it.

**Likely cause.** A deletion goes to a file's holders. A former one learns of it at its next sweep, and sweeps are a quarter of the time spent waiting apart, up to an hour. The script waits 90 s, and one of its shares is 1.1 MB.

**Nothing was changed.** That delay is by design, as is leaving up to 128 kB of dead bytes in a pack.

Since then, holders [tell former holders](former-holder-erased-late.md) of each deletion, and those free its earlier versions at once. Current shares still wait for the sweep.
