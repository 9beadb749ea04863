# Opening a chunk in one pass

A large read decoded each chunk twice, and hashed 13 pieces: ten to see that they are one codeword, and the three that it had fetched to find their leaves.
But if those three records equal the ones that coding again gives, they lead to that leaf. So ten hashes and one decoding prove the same.

Microseconds for a chunk with an opener, the best of 200 in each of three alternating runs:

| Design | Opening | Sealing |
|---|---|---|
| Two passes | 23.2, 23.0, 22.5 | 14.5, 14.2, 14.3 |
| **One pass** | **13.9, 13.3, 14.1** | 14.5, 14.1, 14.6 |
| And two pieces hashed at once | 10.7, 10.7, 11.2 | 13.3, 12.9, 13.3 |

The last interleaves two streams of the processor's SHA instructions. It would put a SHA-256 of our own, for one kind of processor, where every record is proved. Three microseconds are not worth that.
