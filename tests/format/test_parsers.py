"""Caps and statements: what people paste is read, and whatever else arrives is turned down in a typed way."""

import random

import pytest

from tenfold.errors import BadInputError, RefusedError
from tenfold.format.caps import WriteCap, parse_cap
from tenfold.format.refusal import Refusal
from tenfold.format.statements import parse_statement
from tests.format.make_vectors import INDEX, SECRET, statements
from tests.refusals import flipped, mutated

WRITE = WriteCap(SECRET)
CAPS = [WRITE, WRITE.read_cap(), WRITE.verify_cap(), WriteCap(WRITE.body, directory=True)]


@pytest.mark.parametrize("cap", CAPS, ids=repr)
def test_a_cap_is_read_as_people_paste_it(cap):
    text = str(cap)
    for pasted in f" {text}\r\n", text.upper(), f"\u201c{text}\u201d", f"\ufeff{text}", f"{text[:30]}\n {text[30:]}":
        assert parse_cap(pasted) == cap
    assert text[6:20] not in repr(cap)


@pytest.mark.parametrize("cap", CAPS, ids=repr)
def test_every_single_typo_is_caught(cap):
    text = str(cap)
    for at in range(len(text)):
        typos = {text[:at] + letter + text[at + 1 :] for letter in ["", *"abcdefghijklmnopqrstuvwxyz0123456789"]}
        typos.add(text[:at] + text[at : at + 2][::-1] + text[at + 2 :])
        for typo in typos - {text}:
            with pytest.raises(BadInputError):
                parse_cap(typo)


def test_a_cap_cannot_be_strengthened():
    for weak, stronger in (CAPS[1], "write_cap"), (CAPS[2], "write_cap"), (CAPS[2], "read_cap"):
        with pytest.raises(RefusedError):
            getattr(weak, stronger)()


def test_a_fuzzed_cap_is_the_same_cap_or_one_line_that_does_not_repeat_it():
    rng = random.Random(1)
    for _ in range(10_000):
        cap = rng.choice(CAPS)
        text = mutated(rng, str(cap).encode()).decode(rng.choice(["latin-1", "utf-8"]), "surrogateescape")
        try:
            assert parse_cap(text) == cap
        except BadInputError as error:
            assert "\n" not in str(error)
            assert str(cap)[20:30] not in str(error)


@pytest.mark.parametrize("tag", ["header", "claim", "notice", "with_sections"])
def test_no_altered_statement_verifies(tag):
    raw = (statements()["good"].get(tag) or statements()[tag])["bytes"]
    rng = random.Random(tag)
    altered = {flipped(raw, at, bit) for at in range(len(raw)) for bit in range(8)}
    altered |= {raw[:at] for at in range(len(raw))} | {mutated(rng, raw) for _ in range(2000)}
    for other in altered - {raw}:
        with pytest.raises(Refusal):
            parse_statement(other).verify(INDEX)
