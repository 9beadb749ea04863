# Wheels and Windows

## The problem

Most members have neither Linux nor a compiler. [docs/install.md](../docs/install.md) describes the result.

## Building

`cibuildwheel` is the usual way, but needs Docker for Linux and a Windows machine for Windows. Zig builds all three from one
machine, against conda-forge's Python and OpenSSL. With the stable ABI, one wheel serves every Python from 3.11 on; the
modules lost only some macros for it. The Linux wheel was also tried under Python 3.13. No static libcrypto for Windows was
to be had there, so `auditwheel` and `delvewheel` bundle the shared one.

## Scratch files without C

`cryptography` cannot change an XTS tweak, so each block takes a context of its own.

| Encrypting 1 MiB | `_xts.c` | Blocks of 4 KiB | 16 KiB | 64 KiB |
|---|---|---|---|---|
| MB/s | 2,769 | 479 | 1,300 | 3,852 |

A small write rewrites a whole block, so 16 KiB was chosen. Importing the package takes 58 ms, and happens only once a scratch
file outgrows memory.

## `Threads` stays

A job costs 27 to 57 µs of CPU on it and 37 to 110 on the standard executor, which alone would not pay for it. But the
executor's threads are joined at exit, so a read from a pipe that never ends would hold up Ctrl-C, and it refuses work once
the main thread has ended, when exit handlers still save.

## What Wine found

- An event loop that is made on the main thread takes over that thread's waking on signals. The blocking API made its loop
  there, so Ctrl-C did not stop `tenfold webdav`.
- `SetNamedSecurityInfo` left the keys readable: Wine ignores its flag against inheritance. `SetFileSecurity` takes the flag
  in the descriptor.

Known from the documentation and not from a failure: a pipe claims that it can seek, a file that is open cannot be replaced,
and Python makes up a mode that lets everybody write.

## Details that the manual leaves out

Linux hears at once that a stopped server's UDP port is closed. Windows, like macOS, notices only that it does not answer.

`make wheels` and `make test-wheels` work as follows. Both run on Linux on x86-64, and need `micromamba`, with which they fetch Python and OpenSSL for each platform from
conda-forge. Zig compiles the C modules. Each wheel carries its own copy of OpenSSL's libcrypto, for SHA-256,
ChaCha20-Poly1305 and AES-256-GCM.

The tests also need Wine and QEMU, which they install as root on Debian. Wine 8 lacks a library of Windows 10 that
`cryptography` needs, so the tests build a stand-in for its one function.

`pyproject.toml` has a configuration for `cibuildwheel` on macOS. Nobody has run it.
