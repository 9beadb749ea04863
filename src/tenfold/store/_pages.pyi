from array import array

# `old` is empty, or any page's tree. Nodes whose children are the same in that one are not hashed again.
def tree(hashes: bytes | bytearray, old: bytes, /) -> bytes: ...
def encode(hashes: bytes | bytearray, places: array[int], /) -> bytes: ...

# Puts `count` chunks of a run, after its first `skip`, in a page's slots from `at`.
def set_records(
    hashes: bytes | bytearray,
    places: array[int],
    records: dict[int, tuple[bytes, int]],
    at: int,
    count: int,
    run_records: bytes,
    run_leaves: bytes,
    skip: int,
    /,
) -> None: ...

# The records in order, for appending at `place`. Sets their slots' places.
def lay_out(records: dict[int, tuple[bytes, int]], places: array[int], place: int, /) -> bytes: ...

# The keys of the pages that have these nodes, and then the nodes' hashes, given those pages' trees.
def keys_of(nodes: list[tuple[int, int]], /) -> dict[int, None]: ...
def pick(nodes: list[tuple[int, int]], trees: dict[int, bytes], /) -> list[bytes]: ...

# For each slot whose places differ between the two lists of pages: its key, and the places gone, kept and come.
def changed_slots(
    before: list[array[int]], after: list[array[int]], key: int, /
) -> list[tuple[int, list[int], list[int], list[int]]]: ...

# Packs, each with how many places in it have come, or minus how many have gone. A pack may be listed again.
def changed_records(
    before: list[array[int]], after: list[array[int]], offset_bits: int, /
) -> list[tuple[int, int]]: ...
