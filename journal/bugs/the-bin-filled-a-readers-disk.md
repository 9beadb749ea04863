# The bin filled a reader's disk, and kept nothing of an emptied trash

**Seen.** By an independent tester of the connectors. A reader synced five files of 4 MB onto a disk of 120 MB, and a colleague changed each six times. The bin then had 104 MB, and four files stayed old for want of room. Every one of those versions was in history.
The opposite fault was known: a file that was in a trash got no copy, so the last one went when the trash was emptied.

**Cause.** The folder asked once, as it removed a file, whether *this member* could get it back, and the answer was final.

**Cure.** There is a third kind of old file, the *spare copy*: the grid has it, but only in a trash or only for others. It is erased for room only when the grid has just said that it still has that version, and otherwise becomes a last copy. `frontends/sync/acting/binning.py` has the four rules. A fetch that still finds no room names the bin.

| Option | Verdict |
|---|---|
| A limit on the whole bin, or dropping the versions between a path's first and latest | It erases last copies, which is what the bin is there to prevent |
| Binning whatever goes to a trash | Every removal would warn of "last copies" on every other device |
| Asking about every hidden copy at each pass | A removed tree of 100,000 files would cost as many reads. Six are sampled each minute instead, and more as long as some are found gone |

A second tester found two faults in the first cure. A fetch that could not fit anyway erased every spare copy, and a week-old one was erased without asking.

**Cost.** A removal frees a device's disk only after a week, as far as a tenth of its free space goes. While it has hidden copies, a folder reads six headers a minute.

**Limits.** A file that is edited in place all day still fills the bin, since the grid keeps one version an hour. Where the system does not tell whether a file is open, a removed one stays in `.tenfold-sync/replaced` for up to 30 days, and reaches the bin only then.

**Tests.** `sync/test_bin.py`.
