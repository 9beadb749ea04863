# A second reading against the threat model

A model that had written none of the code read what is new since 0.1.0 and takes a peer's input or touches a key. It looked for
wrong answers and lost data from three liars, a member without the write cap or a revoked device; for unbounded memory, disk or CPU
from one peer; for leaked keys or plaintext; and for reused salts. It was a reading with a script for each suspicion, not a proof.

## Found and fixed

| Fault | Cause | Shown by | Now |
|---|---|---|---|
| A hushed directory was read old | `Hushed` gave the highest version *held*. A joiner has only the header, so it made a seventh beside three laggards and three liars | `simulation/test_hush.py` | It gives the highest version known |
| One liar had repair spread a deletion that nobody kept | With three holders away there are never seven denials, and repair took "not disproved" for "due". 0.1.0 had the same rule | `simulation/test_meddling_servers.py`, with 3 and 5 away | A version that nobody calls saved, and only two servers offer, waits on four denials |
| The mount sealed a new file under an unrelated file's key | Any temporary name and one equal chunk, even of zeros, made a file the "next version" of a sibling, also of somebody else's | Reading; the mount's tests now have it | Only by name, and only for the member's own file |
| One member filled a server's memory with unread replies | The 32 MiB limit was for each connection, and a member may have 4,096. With 32, the server grew to 1,035 MiB | `cluster/test_floods.py` | About 128 MiB for the server; whoever has the most is cut off |
| A server filled its caller's memory with acknowledgements | It sent bulk pieces of one byte and read nothing. A caller never stops reading: 18 MB in left 53 MiB queued | A script; `net/test_frames.py` has the rule | A piece has 1 KiB or more, unless it is the last |
| One quota could outgrow a server's memory, and keep it from starting | Headers now stay in memory. 15 GB pays for 2.6 million empty files, at 0.9 to 5 kB each | Arithmetic; `operations/test_quotas.py` has the limit | New files and growth stop at a quarter of the machine's memory |
| A liar's refusals could stall its caller | Each could list 65,536 missing spans, which repair and `check` add up and sort again. An honest one lists 256 | Reading; `cluster/test_fuzzing.py` has the bound | 256 on the wire |

The first two are one mistake: a rule that counts denials must count what a server *knows*, and must say what happens when seven
cannot be had. Most of the rest are limits that were set for one connection or one file, and not for their sum.

## Left, and in the threat model

| Limit | Why it stays |
|---|---|
| With three holders away, a liar's refused deletion can still take effect if servers restart | A joiner must adopt what fewer than seven deny, or three liars could hide a save |
| A joiner with fewer than seven honest sources keeps a liar's invented files | The same. Checking deeds would not close it, since claims and notices have none |
| A snapshot of a running device brings back a used standing claim | The seal sees copies, backups and restarts, but nothing on the device survives a snapshot. Servers must take the higher of two versions under one number. Since narrowed: a small write after a pause asks not to displace its own number, and a device that is shown a version of its session that it did not sign gives the session up |
| `book.tmp` is sealed with the key of `book` | Otherwise a large rewrite by rename is sent twice |
| A device forgets what it has seen of a deleted file | Otherwise its folder grows with every deletion. The holders keep the file deleted |
| The memory limit is the machine's, not a container's; repair of saved files ignores it | Refusing repair would cost shares |

The digests with which holders compare their files have 128 bits. A collision costs about 2⁶⁴ hashes, needs the attacker's own file
in the same cell and the victim's next version known ahead, and hides that version from one comparison. It was left.

## Read, with nothing found

- `protocol/wire/`: every list and number that a server acts on has a bound, or is bounded by the frame.
- `protocol/file/`: accepting, seven denials, witnesses, the steps of a save, marks, summaries.
- `server/serving/`: empty copies of a saved base, `CopyPart`, the fallback claim, claims made ahead, pins, uploads, relays.
  A relay's connection has a server's pass, but none of the member's frames is ever taken as a request on it.
- `server/sync/` and adoption: a list or state stands for others only if it hashes to what they announced.
- `net/`: the certificate is compared before anything is sent, also inside a tunnel. A repeated request's refusal is not believed.
- `client/cache/`, scratch files, the spool and `replace`: every stored or sent chunk has a fresh salt from the system.
  What is sealed under a server's salts, to compare it, never leaves the process.
- Device keys, rekeying, old-disk notes, quotas, usage, deletions, directory entries and hidden rows.
- Repair's choice of versions, supply, filling, proofs of possession, and freeing of surplus copies.

## Not read

The store's own formats and the migration; the C code; certificates, endorsing, succession and placement; repair's pacing
and scrubbing; the mount apart from borrowing; WebDAV apart from its gate; fsspec; the commands apart from joining; the status page;
the Windows code.
