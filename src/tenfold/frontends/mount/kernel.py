"""The numbers and layouts of Linux's FUSE protocol."""

import enum
from struct import Struct

MAJOR, MINOR, OLDEST_MINOR = 7, 39, 28
ROOT_ID = 1
PAGE_BYTES = 4096
MAX_WRITE_BYTES = 1 << 20


class Op(enum.IntEnum):
    LOOKUP = 1
    FORGET = 2
    GETATTR = 3
    SETATTR = 4
    READLINK = 5
    SYMLINK = 6
    MKNOD = 8
    MKDIR = 9
    UNLINK = 10
    RMDIR = 11
    RENAME = 12
    LINK = 13
    OPEN = 14
    READ = 15
    WRITE = 16
    STATFS = 17
    RELEASE = 18
    FSYNC = 20
    FLUSH = 25
    INIT = 26
    OPENDIR = 27
    READDIR = 28
    RELEASEDIR = 29
    GETLK = 31
    SETLK = 32
    SETLKW = 33
    ACCESS = 34
    CREATE = 35
    INTERRUPT = 36
    BATCH_FORGET = 42
    RENAME2 = 45


class Feature(enum.IntFlag):
    ASYNC_READ = 1 << 0
    POSIX_LOCKS = 1 << 1
    ATOMIC_O_TRUNC = 1 << 3
    BIG_WRITES = 1 << 5
    FLOCK_LOCKS = 1 << 10
    MAX_PAGES = 1 << 22
    INIT_EXT = 1 << 30
    DIRECT_IO_ALLOW_MMAP = 1 << 36


SET_MODE, SET_UID, SET_GID, SET_SIZE, SET_MTIME, SET_HANDLE = 1, 2, 4, 8, 32, 64
OPEN_DIRECT_IO, OPEN_KEEP_CACHE = 1, 2
OPEN_TO_RUN = 0x20
"""Among the flags with which `execve` opens a program."""
WRITE_FROM_CACHE = 1
READ_HAS_OWNER = 2
"""Only a read that goes past the cache has."""
GETATTR_HAS_HANDLE = 1
RENAME_NOREPLACE = 1
NOTIFY_INVALIDATE_INODE, NOTIFY_STORE = 2, 4

REQUEST = Struct("=IIQQ8xI4x")
"""length, operation, request number, node, caller's thread"""
REPLY = Struct("=IiQ")
"""length, negated errno, request number"""
NUMBER = Struct("=Q")
WORD = Struct("=I")
FORGET_ONE = Struct("=QQ")
"""node, lookups"""
INIT_IN = Struct("=IIII")
"""major, minor, readahead, features; the features' high word may follow"""
INIT_OUT = Struct("=IIIIHHIIH2xI28x")
"""the same, background requests, congestion threshold, largest write, time step, pages in a request, high word"""
ATTRIBUTES = Struct("=QQQqqqIIIIIII4xI4x")
"""inode, size, blocks, three times' seconds, their nanoseconds, mode, links, user, group, block size"""
ENTRY_OUT = Struct("=Q24xII")
"""node, nanoseconds for which the name and the attributes may be cached; the attributes follow"""
ATTRIBUTES_OUT = Struct("=8xI4x")
GETATTR_IN = Struct("=I4xQ")
"""flags, handle"""
SETATTR_IN = Struct("=I4xQQ16xq12xI4xI4xII4x")
"""which fields are set, handle, size, mtime's seconds and nanoseconds, mode, user, group"""
MKNOD_IN = Struct("=I12x")
MKDIR_IN = Struct("=I4x")
CREATE_IN = Struct("=II8x")
"""open flags, mode"""
RENAME2_IN = Struct("=QI4x")
"""new parent, flags"""
OPEN_OUT = Struct("=QI4x")
"""handle, flags"""
TRANSFER_IN = Struct("=QQII8xI4x")
"""handle, offset, length, transfer flags, open flags"""
WRITE_OUT = Struct("=I4x")
FLUSH_IN = Struct("=Q8xQ")
"""handle, lock owner"""
LOCK_IN = Struct("=QQQQIII4x")
"""handle, owner, first byte, last byte, type, process, flags"""
LOCK_OUT = Struct("=QQII")
DIRENT = Struct("=QQII")
"""inode, next offset, length of the name, type; the name follows, padded to eight bytes"""
STATFS_OUT = Struct("=QQQQQIII28x")
"""blocks, free, available, files, free files, block size, longest name, fragment size"""
INVALIDATE_INODE = Struct("=Qqq")
"""node, offset, length"""
STORE = Struct("=QQI4x")
"""node, offset, length; the bytes follow"""
