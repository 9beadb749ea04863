# Who saved a version

## The problem

Every writer signs with the file's key, so nothing said which member had made a change. A list of earlier versions is of little use without that,
and a pass has no name in it.

## What is signed

The member's own key signs a digest of the version, and the result is sealed under the read key. Servers neither read nor check it.

One signature for a whole write session would have been cheaper, but any other holder of the write cap could copy it into a version of their own.
The digest covers all the other sections too: a table of extents or a pointer changes what a file reads as, under the same root.

## Where the name comes from

| Option | Bytes in each header | Why not |
|---|---|---|
| A list of names in the roster | 99 | 40,000 names are about 2 MB, and the roster is already too large |
| A small file for each member, at an index that follows from their key | 99 | Anyone could delete it for good, and servers could read it |
| The same under the member's own cap, named in the credit | about 115 | A file to make and charge at joining, and names that are unavailable when it is |
| An identity-based signature, in which the cooperative's signature is the member's key | 115 | It needs curve arithmetic of our own |
| **The cooperative's signature on the name, in the credit** | **179** | Chosen: it needs no look-up, and holds for ever |

Leaving the key out when the author owns the file would save 32 bytes, but the length would then tell anyone with a verify cap who wrote most versions.

## The cost

A header grows from 430 to 616 bytes, which is about 7% of what a 4 KiB edit of 2 GB sends to a holder. The device spends 21 µs more on a save, and a holder 1.4 µs
more on parsing (the best of 15 timings of those functions alone, on a loaded machine).

A device that joined earlier has no such signature, and shows as the start of its key until it is given its code again. Servers of 0.5.0 allow 2,048 bytes
of sections, so a header that is nearly full is saved without its author.

## Several members in one listed version

Four colleagues appended a line each within seconds, and `history` named two of them. A change of author keeps a version at most once a minute, so the last listed version had three members' lines under one name.

| Option | Why not |
|---|---|
| Keep a version at every change of author | Two members who append in turn fill a file's 1,024 versions in minutes, and thinning then merges their edits all the same |
| Let the reader infer it from the flag that says a version was kept in this minute | The flag is gone in the next minute, while the unkept edits are still part of the version |
| **The writer lists the authors of the versions that it does not keep** | Chosen. It costs one check of a signature when the author changes, and 32 bytes of header for a short name. A save by the same member copies the section |

The section begins with the name of the kept ancestor, because 0.7.0 copies unknown sections for ever, and the names would otherwise outlive their version.
It first got tag 160, which the signed day took at the same time. An `IntEnum` makes the second an alias without complaint, so the enumeration is now `@unique`.

`unshare` used to sign its copy, so the owner became the author of colleagues' files. The copy now names nobody.

## Details that the manual leaves out

An author of `ann, and via ann: bo, cy` means that Ann saved the version, and that it also has changes by Bo and Cy which no earlier listed version has. You have only Ann's word for their part.
The author is `unknown` if no member's signature proves one, as after `--forget`, `unshare` or a change of keeper.
