# One version could read differently from different servers

**Found by** the design of the share format, which left it open for speed.

**How it showed.** In the simulator, a write cap signs a chunk that five shares give as zeros and five as ones. Each reader got whatever its nearest holders had.

**Cause.** A holder proves only its own piece, and readers decoded three without checking that they stand for the other seven.

**Fix.** A reader codes each chunk again and compares one record, whose hashes cover all ten. If they differ, every reader gets the same error. `replace` still mends the file.
At first a range that had to be pieced together from damaged shares was coded again before that check, and so escaped it. Each piece is now checked.

**Cost.** About 15 µs more of a device's processor for each 4 KiB that it reads, on top of 7.5, measured on a busy machine.

**Test.** `tests/simulation/test_miscoded_versions.py`.
