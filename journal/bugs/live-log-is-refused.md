# The check for changing sources refused a live log, and missed pages with checksums

Both faults came with [the second reading](changed-source-saved-torn.md), and were never released.

## A live log

**How it showed.** `put` and `cp -r` exited with 2 for a log that a program was appending to, 4 times of 4. Release 0.5.0 saved it.

**Cause.** Any change of size or time failed the save, although two equal readings had shown that the bytes were a state of the file.

| Option | Result |
|---|---|
| Allow growth, and keep the size from the opening | Not built. Adding to an archive overwrites its end and makes it longer. If that happens ahead of the first reading, both readings agree on a cut that the file never had |
| Ignore size and time, and trust the readings | Not built. A slow writer that both readings overtake would leave its new start and the old end, which the time does show |
| **The first reading goes to the end, and sets the size. A changed time fails the save only if the file has not grown** | Chosen. Every byte was read before and after the moment when the end was met, so the file then held exactly those |

An append sets the time before the size, and in between it looks like a rewrite. So such a look is repeated after 0.1 s. The wait can only prevent a refusal, and the hashes still hold.

**Cost.** A download or a dump that is still being written looks like a log, and is saved as far as it had got, as in 0.5.0.
A file that is empty when it is opened is read once, as those of `/proc` must be, and is still refused if its first line comes during that read.

## Pages that end with their own CRC-32

**How it showed.** Any run of such pages has the same CRC-32, whatever they hold. A file of them was rewritten during the second reading, with its time kept, and the save succeeded.
The wrong guess was that only an adversary can defeat a checksum. The hash is now Poly1305 under a random key, which no content can be fitted to.

| For one GB | CRC-32 | Adler-32 | SHA-256 | GMAC | Poly1305 | A read from the page cache |
|---|---|---|---|---|---|---|
| Processor seconds | 0.20 | 0.31 | 0.61 | 0.05 | 0.09 | 0.04 |

GMAC is that fast only with the processor's help, which small devices lack.

## Can the times replace the second reading?

No. Only the first write to a mapped page sets the file's times, the inode's included, and later ones change nothing that `fstat` shows. So equal times, however old, prove nothing.
A read lease would prove that nobody has the file open for writing. But only Linux has those, only for a file's owner, and they hold up the writer. That was not built.

Processor seconds of `put` for 500 MB of new random data on ten local servers. The versions ran alternately, and each file's last content was read back. The host's load reached 107, so this is no benchmark.

| | 0.5.0 | One reading, with size and time | Two, CRC-32 | **Two, Poly1305** |
|---|---|---|---|---|
| A new file | 5.60, 5.75, 5.40 | 5.43, 5.61, 5.64 | 6.34, 5.59, 5.81 | 5.52, 5.29, 5.81 |
| Again, 3 bytes changed | 3.03, 3.24, 2.81 | 3.04, 3.35, 3.43 | 3.40, 3.43, 3.67 | 3.61, 3.36, 3.51 |
| Again, 3 bytes inserted | 3.04, 2.97, 3.13 | 3.05, 3.27, 3.05 | 3.91, 3.50, 3.74 | 3.50, 3.35, 3.49 |

For a new file, which takes 11 s for each GB, the second reading is lost in the noise. For a repeat it adds 0.4 to 0.7 s for each GB. Sending waits for the first reading, and a file that does not fit in memory comes from the disk twice. Neither was timed.

**Tests.** `tests/members/test_changing_sources.py`, of which 16 fail without these fixes.
