# One module for what a row counts as

**The problem.** In 0.5.0 an entry had six states, crossed with `mover`, `turning`, `next_cap` and `register`, and their transitions lay amid network calls in 45 files.
Of 214 commits that added a bug record, 49 changed that package. Readers and writers each had their own copy of the rules, and the two differed: a closing directory
of which no trace was found was hidden from readers, but kept its name for writers. It now keeps it for both.

**The decision.** Making a file, removing a directory and unsharing already had one shape: the row announces a change, one save of another file decides it, and anyone rewrites the row.
The new move has it too. So `rules.py` maps a row, a change and one of three outcomes to what the row counts as, and `asking.py` does the one read.

| Weighed | Outcome |
|---|---|
| A record of all facts about a row, gathered first | Nearly every row needs none, and the second question can depend on the first answer |
| Renames over a file in the same functions | They mark two rows that must be read from one version. Their rules are pure too, in `renaming.py` |
| One nested record for the four fields that only earlier releases set | Every test that builds an old state would have changed, in the release that most depends on them. The fields stay, and a test lets only `legacy/` and the entry's own class read them |

**Cost.** A dozen modules still ask `legacy/marks.py` a question or two, since an old row can turn up under any operation.
