from pathlib import Path

import pytest

import tenfold
from tenfold.client.directory.errors import BeingUnsharedError
from tenfold.config.codes import decode_code, encode_code
from tenfold.frontends.app.rendering import explained, sentence
from tenfold.frontends.app.wording import ADVICE


def test_an_error_names_the_button_in_place_of_the_command():
    assert sentence(explained(BeingUnsharedError("plans"))).endswith("choose Stop sharing again.")


def test_an_error_writes_places_and_times_as_the_pages_do():
    said = sentence("nothing was changed, since home:Garden cannot be restored: it is from 2027-01-09T06:31:50")
    assert said == "Nothing was changed, since My files / Garden cannot be restored: it is from 2027-01-09 06:31:50."
    assert sentence("home: is an alias") == "My files is an alias."


def test_all_advice_that_is_reworded_is_still_given():
    files = [path for path in Path(tenfold.__file__).parent.rglob("*.py") if path.parts[-2:] != ("app", "wording.py")]
    source = "".join(path.read_text(encoding="utf-8") for path in files)
    assert not [advice for advice in ADVICE if advice not in source]


def test_a_mistyped_code_is_to_be_copied_again():
    with pytest.raises(tenfold.BadInputError) as raised:
        decode_code(encode_code(bytes(100)).replace("aaaa", "abaa", 1))
    assert sentence(explained(raised.value)) == "This code has a typo, or something missing; copy it again."
