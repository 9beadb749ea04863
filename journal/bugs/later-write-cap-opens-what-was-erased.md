# A later write cap opens what was erased

**Still open.** Servers show a held version to whoever proves that they have the file's write cap. So for eight days after `rm --final` or `history --forget`, a cap that is given out afterwards opens it too.

| Option | Verdict |
|---|---|
| Servers show erased holds only to the file's owner | Not built. Three liars have three shares, and a colleague could no longer restore a shared tree after its owner's laptop was stolen |
| Erasing changes the keys | Not built. Everyone's caps would stop working at each `rm --final` |
| Refuse to give the cap out, as for keys of files that have moved out | [Built](../patches/no-write-cap-while-erased-is-held.patch), and not kept |

The patch refuses after all five ways of erasing that we tried, and not after ordinary saves, removals to the trash or temporary files. It reads one header for each file of the tree, where `cap` now reads only directories.

We had meant `unshare` to be the way out, and that was wrong. It copies a directory first and moves its files afterwards, so the copy's first version has every old cap, also that of a file which was just removed.
Those old files are deleted and held, and look exactly like files that `rm --final` has erased. So the patch refuses a write cap for eight days after **every** `unshare`, which is just when the remaining colleagues need one.
To leave out the files whose names are in use again would miss the commonest case, a document that was replaced by a redacted one.

The refusal becomes usable once `unshare` leaves no old cap in the new directories' versions. Until then a copy (`cp -r`) is the only thing that can be shared without this leak.
