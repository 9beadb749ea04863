# Openers weakened the piece hashes

## The problem

[Earlier versions](../earlier-versions.md) made room for a 16-byte opener and an 8-byte mark by cutting a record's four hashes from 24 bytes to 18. No release had that format.
Going through what 24 bytes had guaranteed gave two things against a file's own writer, each at 2⁹⁶ hashes:

1. **One content.** Two readers of one version id get the same bytes.
2. **One record.** If a chunk reads from some three valid records, it reads from any three. So a version that was checked once cannot be spoiled later by a server that works with its writer.

The first was known to have fallen to 2⁷². Both had in fact fallen to **2⁶⁴**. The lock was a 16-byte hash of the opener, so two openers with one lock cost that, and both make valid records.
Poly1305 does not commit to its key, so one ciphertext can be made to unseal under both.

## Options

These are all worked out, not measured. Costs are in hashes.

| Option | One content | One record | Why not |
|---|---|---|---|
| As it was | 2⁶⁴ | 2⁶⁴ | |
| Six bytes of the sealed chunk's hash in place of most of the mark, under the leaf. This was the plan | 2⁶⁴ | 2⁶⁴ | It leaves the lock as it was |
| The same, hashed into every node and into a lock of 18 bytes | 2⁹⁶ | 2⁷² | The writer fixes the six bytes, finds a collision in piece 0, and then varies the other two thirds for 2⁴⁸ until the six bytes fit. And without a mark, a header would say what kind its records are, so a writer could make the chunks that it keeps look rotten to every holder |
| Nodes of 16 bytes, eight of the chunk's hash, and the mark | 2⁹⁶ | 2⁶⁵ | The same attack. Against it, 18-byte nodes need 15 bytes of the chunk's hash |
| Records of 1,499 bytes | 2⁹⁶ | 2⁹⁶ | 1.6% more of everything, and two sizes in the store and the quotas |
| The record has the opener XOR a hash of the sealed chunk | 2¹²⁰ | 2⁹⁶ | A read cap could no longer get the opener without the chunk, so updating a local copy would fetch all of it |
| **The tag is masked by such a hash, and the record has the opener XOR the tag** | **2¹²⁸** | **2⁹⁶** | Chosen |

## Why it works

The 16 bytes that a record carries anyway now also serve as the chunk's hash, and the cipher's tag is what checks them. Any change to a chunk that still unseals gives an unforeseeable latch, and so another lock.
Every node hashes 16 bytes of the lock and its own number.

- Two chunks that unseal need the same lock and a colliding node: 272 bits, so 2¹³⁶. The leaf's own 2¹²⁸ comes first.
- A false piece beside a true chunk needs a second preimage, 2¹⁴⁴. Or k collisions made beforehand at 2⁷² each, and 2¹²⁸/k chunks to hit one's lock, which is over 2¹⁰⁰.
- A false latch needs a collision of the lock. That now has 24 bytes, since a closed record needs no mark: whoever has one knows that its version is kept.
- A server's guess can hit one node, at 2¹⁴⁴, or any of 2⁵⁰ locks, at 2¹⁴². Release 0.5.0 had the same 2¹⁴².

Two things are cheaper than with 24 bytes, and neither can be used. Aiming at one chosen chunk costs a server 2¹⁴⁴ and not 2¹⁸⁸, but the file's signing key costs 2¹²⁶ in both.
And for 2⁷² a writer can put two chunks under one leaf of which *neither* unseals. Every reader refuses both, as it does any garbage that a writer signs.

A bare tag would not do: whoever has the key can give any text any Poly1305 tag by choosing one block. A test does that, and fails without the mask.

A reader that only compares chunks still gets their openers for 16 bytes from each of three servers. The code is linear, so each adds its multiple of the latch to the end of its piece, and the three decode to the opener in place of the tag.

A separate check of this against the code found no cheaper way. That is a review, not a proof.

## Cost

One more pass of SHA-256 over a chunk when a device seals or unseals it: 65 blocks, beside about 240 for coding it. A server hashes one block more for each record.
For each chunk, the best of 200 in three alternating runs: sealing and coding went from 12.7, 11.7 and 11.6 µs to 14.6, 14.8 and 14.6. Opening went from 25.2, 21.2 and 21.2 to 23.7, 26.9 and 24.1. Validating a record stayed at 1.35.
