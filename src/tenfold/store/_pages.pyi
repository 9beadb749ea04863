from array import array

def top(hashes: bytes | bytearray, /) -> bytes: ...
def tree(hashes: bytes | bytearray, /) -> bytes: ...

# For each slot whose places differ between the two lists of pages: its key, and the places gone, kept and come.
def changed_slots(
    before: list[array[int]], after: list[array[int]], key: int, /
) -> list[tuple[int, list[int], list[int], list[int]]]: ...

# Packs, each with how many places in it have come, or minus how many have gone. A pack may be listed again.
def changed_records(
    before: list[array[int]], after: list[array[int]], offset_bits: int, /
) -> list[tuple[int, int]]: ...
