# Links that open in a browser

**Problem.** A member could not send a report to an auditor, or open a document on a phone, without hosting WebDAV.

## Who decrypts

| Option | For | Against |
|---|---|---|
| The gateway | The least code, and no script | One host reads all that is sent, and its caps never expire |
| The page, from ordinary files | Servers and shares stay as they are, and a link can follow a file | The page repeats the reading half of the format |
| The page, from a sealed copy in a format of its own | The simplest page | It can never follow a file |

The second was built. A default link still opens a copy, but that is an ordinary file, so both kinds take one path. The other two were only argued.

## What a trial showed

A trial of 520 lines gave 13 to 18 MB/s in Chromium, on one thread and a busy machine. It taught three things.

- The page must check every chunk's path to the root. The cipher binds a chunk to its place but not to its version, and a hole has no tag. Without the check, an old chunk and a false hole were both saved.
- A recipient who keeps a read key can read later saves with any member's pass. Hence the copy by default.
- Shares 0 to 2 are the ciphertext's thirds, so the page needs no erasure code.

## What changed from the trial

| In the trial | Now | Why |
|---|---|---|
| The gateway handed over the sealed list | The page reads the record like any file | Every recipient has the key, so one of them and a gateway could forge a list for the others |
| Each reader pinned a version, 16 to a link | Readers name a version, and share its pin | A seventeenth pushed one out. A download now also outlasts the gateway's restart |
| One allowance counted all bytes | One counts content, and a looser one all traffic | `--bytes` of the file's size should allow one download |
| Unknown tickets shared 1% of the day | The same by the hour, with a sixteenth for each caller, and a refund if the link is real | One guesser could keep all new links shut for a day |
| A folder's list was fixed | Its header says that a link follows it | Otherwise every device would have to read the list of links after each change |
| One thread | Up to four workers | A core does only 15 MB/s in Chromium, and 9 in Firefox |

Most of that time goes to JavaScript's SHA-256, twice over each byte, and to ChaCha20-Poly1305. The tag is checked although the tree proves the chunk, since a wrong key would otherwise give noise.
WebAssembly was not tried, because the workers met the aim of 30 MB/s. [The figures](../docs/performance.md#links) are in the manual.

The list of links follows from the same secret as the aliases. `rekey --unshare` revokes all links and does not move the list, since the thief has their keys.
The first version expired links by the device's clock, so one fast clock would have freed them all. It now asks the servers, as the trash does.

## Two faults that only Firefox showed

**It held the whole download in memory**: 2.5 GB for 2 GB. The first guess was the service worker's stream, but 1.5 GB of generated bytes went through that at a steady 210 MB.
Fetching alone grew the main process by a byte for each byte, although the replies say `Cache-Control: no-store`. With `cache: "no-store"` in the request too, 1 GB and 2 GB both peak at 1.05 GB over all processes, of which 0.4 is the idle browser.
The 2 GB also went from 46 to 49 MB/s to 51 to 57, though not in alternating runs. Chromium's memory rises for the first gigabyte and then levels off, in runs of 2.5 GB fetched and 4 GB saved.

**It passed a cut-off download for a finished one.** With the page frozen after 20 of 40 MiB, Firefox ended the worker about 30 s later, and gave the partial file its final name. `Content-Length` made no difference.
Outside Chromium the worker now fails the download after 24 s without word from the page. A page that is only slow still finishes, as a pause of 70 s showed.

**Left.** Firefox shows a failed download as stuck, with a `.part` file and an empty one, so the page says to cancel it. If Firefox ends the worker first, as it may after a sleep, the file can still look whole, though the page does not say "Done".
Writing to the origin's private storage first would avoid both, but needs twice the disk and leaves plaintext behind. It was not tried. Nor were Safari and real phones.
