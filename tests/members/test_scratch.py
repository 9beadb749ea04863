"""A scratch file behaves as a plain file does, and what it puts on disk gives nothing away."""

import errno
import os
import random

import pytest

from tenfold.client.local import scratch
from tenfold.client.local.scratch import ScratchFile, scratch_file
from tests.members.leaks import SECRET, assert_hidden, nameless_files

BLOCK = 16384


@pytest.mark.parametrize("seed", range(12))
@pytest.mark.parametrize("in_memory_blocks", [1, 5, 64])
@pytest.mark.parametrize("make", [ScratchFile, scratch_file])
def test_random_operations_give_what_a_plain_file_gives(make, in_memory_blocks, seed, tmp_path, monkeypatch):
    monkeypatch.setattr(scratch, "_IN_MEMORY_BYTES", in_memory_blocks * BLOCK)
    rng = random.Random(seed)

    def amount(blocks):
        return max(0, rng.randrange(blocks) * BLOCK + rng.choice([0, 0, 1, -1, rng.randrange(BLOCK)]))

    with make(tmp_path) as ours, open(tmp_path / "plain", "w+b", buffering=0) as plain:
        for _ in range(400):
            name, *arguments = rng.choice(
                [
                    ("write", rng.randbytes(amount(rng.choice([1, 3, 12])))),
                    ("write", bytes(amount(3))),
                    ("read", amount(12)),
                    ("read",),
                    ("seek", amount(30)),
                    ("seek", amount(30)),
                    ("seek", 0, os.SEEK_END),
                    ("truncate", amount(40)),
                    ("truncate",),
                ]
            )
            assert getattr(ours, name)(*arguments) == getattr(plain, name)(*arguments), name
            assert ours.tell() == plain.tell()
        assert ours.seek(0) == plain.seek(0) and ours.read() == plain.read()


def test_little_stays_in_memory_and_holes_take_no_space(tmp_path):
    with ScratchFile(tmp_path) as file:
        for _ in range(300):
            file.write_at(3 << 30, b"far" * 1000)
        assert not nameless_files(os.getpid(), tmp_path)
        file.write_at(1, SECRET)
        (stored,) = nameless_files(os.getpid(), tmp_path)
        assert stored.stat().st_blocks * 512 < len(SECRET) + (1 << 20)
        assert file.read_at((3 << 30) - 5000, 4 << 30) == bytes(5000) + b"far" * 1000
    assert not nameless_files(os.getpid(), tmp_path)


def test_no_ciphertext_repeats_between_places_or_files(tmp_path):
    with ScratchFile(tmp_path) as one, ScratchFile(tmp_path) as other:
        for file in one, other:
            file.write(bytes(2 << 20))
        stored = b"".join(path.read_bytes() for path in nameless_files(os.getpid(), tmp_path))
    assert len({stored[at : at + 16] for at in range(0, len(stored), 16)}) == (4 << 20) // 16


def test_overwriting_does_not_show_how_the_contents_differ(tmp_path):
    with ScratchFile(tmp_path) as file:
        file.write(bytes(len(SECRET)))
        (stored,) = nameless_files(os.getpid(), tmp_path)
        before = stored.read_bytes()
        file.write_at(0, SECRET)
        assert_hidden(os.getpid(), tmp_path)
        difference = int.from_bytes(before) ^ int.from_bytes(stored.read_bytes())
        assert SECRET[:8] not in difference.to_bytes(len(before))


def test_a_full_disk_loses_nothing_that_was_written(tmp_path, monkeypatch):
    def full(*_):
        raise OSError(errno.ENOSPC, "full")

    with ScratchFile(tmp_path) as file:
        file.write(b"kept")
        with monkeypatch.context() as patch, pytest.raises(OSError, match="full"):
            patch.setattr(scratch.DiskFile, "write", full)
            file.write(SECRET)
        assert not nameless_files(os.getpid(), tmp_path)
        file.write(SECRET)
        assert file.rewound().read() == b"kept" + SECRET
