from pathlib import Path

import tenfold
from tenfold.client.directory.errors import BeingUnsharedError
from tenfold.frontends.app.rendering import explained, sentence
from tenfold.frontends.app.wording import ADVICE


def test_an_error_names_the_button_in_place_of_the_command():
    assert sentence(explained(BeingUnsharedError("plans"))).endswith("choose Stop sharing again.")


def test_all_advice_that_is_reworded_is_still_given():
    files = [path for path in Path(tenfold.__file__).parent.rglob("*.py") if path.parts[-2:] != ("app", "wording.py")]
    source = "".join(path.read_text(encoding="utf-8") for path in files)
    assert not [advice for advice in ADVICE if advice not in source]
