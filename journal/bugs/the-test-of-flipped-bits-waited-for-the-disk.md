# The test of flipped bits in keys waited for the disk

**Found by** a run of the suite on a machine whose disk was busy: two cases passed their 300 s.

**Cause.** It wrote the whole file anew for each of thousands of bits, and took 21 s for about 2 s of work. ext4 starts writing a file out when it is cut short, rewritten and closed.

**Fix.** It changes one byte in place. It flips the same bits and demands the same.

**Test.** `config/test_damage.py`.
