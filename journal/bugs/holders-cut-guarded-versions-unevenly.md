# Holders cut guarded versions while other files keep later ones

**Found by** a run of the suite, and then five seeds of that test on two builds, in the simulator.

**Seen.** On 14 servers, a member with 500 kB rewrote eight files 20 times. Every original could still be read. But in nine runs of ten, some holder had kept no version of some file. In the worst, one original was left on four holders, while two other files had up to six versions on some.

**Cause,** by reading. Each holder estimates the member's whole history, and cuts its own part by the fraction that is over. A holder whose part is already down to the guarded versions cuts those. Release 0.8.0 has the same rule.

**Not fixed.** An audit could spare guarded versions for as long as they alone fit the allowance. That is untried.

**Test.** `keepers/test_lowerings.py::test_a_guarded_version_keeps_ten_shares_while_other_files_keep_later_ones`, expected to fail.
