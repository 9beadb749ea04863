"""Words in a systemd unit."""

import json


def unit_arguments(*words: object) -> str:
    return " ".join(map(unit_word, words)).replace("$", "$$")


def unit_word(word: object) -> str:
    """As systemd reads one word."""
    return json.dumps(str(word), ensure_ascii=False).replace("%", "%%")
