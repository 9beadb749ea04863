# The wire

The C stream has since given way to `ssl` again: see [connections.md](connections.md).

## The problem

A warm save is 26 messages for the device: three fetches, ten writes and their replies. A server may have 2,000 devices
connected, a thousand servers must fit on one machine, and a cold save has 300 ms on a 40 ms link.

## Choices made on paper

- **Length-prefixed MessagePack over TLS 1.3**, not HTTP. Decoding into typed structs with bounds also validates the
  shape of a peer's input in one call.
- **No X.509 authority.** Python cannot accept a self-signed client certificate, and a pass is 105 bytes where a
  certificate chain would not fit an invitation. The server's certificate is a pure function of its key, so the client
  compares bytes and parses nothing.
- **A hello with no nonce.** The client signs the server's key. Only that server can read it, and it is worthless
  elsewhere, so it rides with the first request. A cold save is TCP, TLS, claim and write: 186 ms at 40 ms.

## Python's `ssl` against a C stream

The first version ran `ssl.MemoryBIO` under an asyncio protocol (last at `bf86a9b`). Counting bytecodes showed framing,
`ssl.py` and the transport at a fifth of a save's 30,000, and in bulk the main thread gave up the GIL for every 16 KiB.
`b9aee0e` moved framing into C over OpenSSL, with one system call for a frame of any size, and chose AES-128-GCM.

Timed alternately on a quiet machine, three runs each:

| | `ssl` module | C stream |
|---|---|---|
| Device's CPU for a save, µs | 1,864 to 1,980 | 1,704 to 1,854 |
| Save, median ms | 2.97 to 3.25 | 3.01 to 3.17 |
| Eight rivals, appends/s | 317 to 404 | 404 to 426 |
| Upload, MB/s | 99 to 136 | 129 to 159 |
| Download to a file, MB/s | 240 to 250 | 226 to 298 |

The guess was 12% off a save's wait. It was wrong: the wait did not move beyond the noise. The stream stayed for the
upload, which it takes over the target, and because it loads the server's key from memory with no temporary file. The
price is 270 lines of C that see a peer's bytes, of which it parses eight. They are tested under ASan and UBSan.

A shortcut in the Python version for "one record is one frame" saved 2% of the bytecodes and parsed frames in a second
place. It was never committed.

Large transfers have [a page of their own](bulk.md).
