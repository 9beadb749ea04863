# A holder that missed a save dropped the version before it

**Seen.** In a script, three holders miss a small edit, three others miss the next save, and three more disks are emptied before repair. The edit's version was lost, although it had been on seven disks and only three had failed.
We first took the audit's unreadable versions for the same fault. They had [another cause](full-lists-were-never-repaired.md).

**Cause.** A header names only the newest ancestor to keep. A holder that skipped the header that named its copy took "not seen named" for "not named".
An earlier patch covered whole saves alone, which are always named, and only if the holder had seen that one saved.

| Option | Verdict |
|---|---|
| Name more ancestors in each header | A change of format, and a longer gap defeats any number |
| Keep and list every copy whose successor was missed | Not built. Holders' lists and ranks would differ for good, and one honest holder with three liars could vouch for a failed save |
| Take no save until the headers in between are fetched | Not built. It puts history on the path of a save |
| Hold the copy unlisted, and ask | Chosen |

**Cure.** The rule has three outcomes: kept, ruled out, and undecided (`keeping.may_be_named`). Repair already asked for the fellows' lists some seconds after such a gap.
It now first keeps an undecided copy if four list it or a saved header names it, and frees it if one rules it out. A restart finds these copies again among the superseded ones, so nothing new is stored.
A copy can now reach the shelf after a later one, so the anchor is sorted among the held copies.

**Cost.** A gap within one hour's edits by one member leaves the named ancestor unchanged, and is ruled out on the spot. Otherwise the old copy stays for about a minute, and the later headers may be fetched twice.
Until it is decided, the copy serves no reader.

**Bounds.** An undecided copy went after an hour, when it was erased, or when the disk was short of room. [It now stays longer](kept-chunks-in-older-copies.md). A server holds 32 for a file, and those of 8,192 files. Beyond that it depends on the other holders' shares, as before.

Tests: `tests/versions/test_thin_versions.py`.
