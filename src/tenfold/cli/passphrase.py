"""The option and the verb that put a keeper's or a trustee's key under a passphrase."""

import argparse
import os
from functools import partial
from pathlib import Path

from tenfold.cli.options import Verbs
from tenfold.config.key_file import PASSPHRASE_FILE, is_sealed, new_passphrase, read_key, write_key
from tenfold.config.private import locked
from tenfold.errors import BadInputError


def add_passphrase_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--passphrase", action="store_true", help="ask for one, and keep the key under it")


def chosen_passphrase(arguments: argparse.Namespace) -> str:
    return new_passphrase() if arguments.passphrase else ""


def add_passphrase_verb(verbs: Verbs, key_file: str) -> None:
    parser = verbs.add("passphrase", partial(_change, key_file), "set, change or remove the key's passphrase")
    either = parser.add_mutually_exclusive_group()
    either.add_argument("--new", type=Path, metavar="FILE", help="read the new one from this file")
    either.add_argument("--remove", action="store_true", help="keep the key unencrypted")


def _change(key_file: str, arguments: argparse.Namespace) -> None:
    if not (path := arguments.dir / key_file).exists():
        raise BadInputError(f"{arguments.dir} has no {key_file}; name the folder with --dir")
    if os.environ.get(PASSPHRASE_FILE) and is_sealed(path) and not (arguments.new or arguments.remove):
        raise BadInputError(f"{PASSPHRASE_FILE} gives the present passphrase; give the new one with --new FILE")
    with locked(arguments.dir):
        write_key(path, read_key(path), "" if arguments.remove else new_passphrase(arguments.new))
    if arguments.remove:
        return print("The key has no passphrase now.")
    print("The key is under the new passphrase. Earlier copies of the folder are not: replace them.")
    if any(arguments.dir.glob("invitations/*")):
        print(
            f"Remove {arguments.dir / 'invitations'}, which has servers' keys. 'tenfold coop code' prints them again."
        )
