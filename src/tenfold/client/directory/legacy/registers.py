"""The registers of release 0.5.0 and older: one array of numbers. See `register.py`."""


def fields_of(listed: list[int]) -> tuple[set[int], set[int], set[int], set[int]]:
    """The tokens that are counted, in use, pending and barred. `~token` stood for one in use, `-token` for barred."""
    counted = {token for token in listed if token >= 0}
    in_use = {token for token in counted if ~token in listed}
    return counted, in_use, set(), {-token for token in listed if token < 0 and ~token not in counted}
