"""The client's messages advise commands. Where the app has a button for the job, they name that instead.

Advice for which it has none stays as it is, since the command is then the only way.
"""

import re

from tenfold.client.directory.moves.leaving import HOME

_HOME = re.compile(rf"(?<!\S){HOME}:(?=(\S)?)")
_BEFORE_THE_HOUR = re.compile(r"(?<=\s\d{4}-\d\d-\d\d)T(?=\d\d:)")
_PATTERNS = {
    re.compile(r"^'(.*)' is a link, and what it leads to needs a restore of its own"): (
        r"but \1 is shared with you, and was left as it is; open it, and choose Go back in time there"
    ),
    re.compile(r" in block \d+( after the prefix)?"): "",
    re.compile(r"To fetch all its files again, make the folder .*"): "Plug its disk in, or see Status",
}
ADVICE = {
    ", or get the cooperative's roster file and add --roster FILE": "",
    "; see 'tenfold rekey' if it sent you a new one": "; ask it for a new one",
    "this code has a typo, or something missing,": "this code has a typo, or something missing; copy it again",
    "repeat the command": "do this again",
    "; --partial restores what can be": "; look again at what would change, to put back the rest",
    "; --partial takes the last one before": "; look again at what would change, to take the last one before",
    "what 'tenfold share list' names": "the removal that Sharing shows",
    "; 'tenfold share list' shows with whom you do": "",
    "that is not a code from 'tenfold share add'": "that is not a code for sharing",
    "run 'tenfold unshare' again": "choose Stop sharing again",
    "; 'tenfold trash list' shows what is": "",
    "'tenfold trash restore --all' brings back what was removed from it": "Trash has what was removed from it",
    "'tenfold trash restore --all' brings it back too": "you can put it back from there",
    "its owner's 'tenfold trash restore' can bring it back": "its owner can put it back from Trash",
    "'tenfold trash restore' can bring it back": "you can put it back from Trash",
    "; 'tenfold alias list' shows yours, and 'tenfold alias create' makes one": "",
    "'tenfold rm' needs no copy": "deleting it under Files needs no copy",
    "remove it with 'tenfold rm'": "delete it under Files",
    "overwrite that version with 'tenfold put'": "upload yours over that version, under Files",
    "see 'tenfold sync --skip'": "choose what this computer keeps",
}


def for_the_app(message: str) -> str:
    for command, button in ADVICE.items():
        message = message.replace(command, button)
    for pattern, words in _PATTERNS.items():
        message = pattern.sub(words, message)
    return _BEFORE_THE_HOUR.sub(" ", _HOME.sub(lambda found: "My files" + " / " * bool(found[1]), message))
