"""Only dense memory that a server has to itself is gathered."""

from pathlib import Path

from tenfold.server.huge_pages import dense_pages, gather

PAGE = 2 << 20


def mapping(start_mib, stop_mib, own_mib, kind="rw-p 00000000 00:00 0 "):
    return f"{start_mib << 20:x}-{stop_mib << 20:x} {kind}\nShared_Dirty: 8 kB\nPrivate_Dirty:  {own_mib << 10} kB\n"


def test_stacks_files_and_what_is_shared_are_left_alone():
    smaps = (
        mapping(1, 7, 6)
        + mapping(8, 16, 1)
        + mapping(16, 20, 4, "rw-p 00000000 fe:00 12 /lib/libc.so")
        + mapping(20, 24, 4, "rw-s 00000000 00:00 0 ")
        + mapping(30, 33, 3, "rw-p 00000000 00:00 0      [heap]")
    )
    assert [page >> 20 for page in dense_pages(smaps, PAGE)] == [2, 4, 30]


def test_a_real_heap_is_found_and_left_as_it_was():
    block = b"x" * (64 << 20)
    gather()
    pages = dense_pages(Path("/proc/self/smaps").read_text(errors="replace"), PAGE)
    assert next(pages, None) and block.count(b"x") == len(block)
