"""Finds the command, runs it, and turns any failure into one line and an exit code.

Only the module of the command that was asked for is imported, because start-up is most of a small save's time.
A command `name` in module `group` is the function `tenfold.cli.group.add_name(parser)`. It declares the arguments and
calls `parser.set_defaults(run=handler)`. The handler takes the parsed arguments, may be a coroutine function, and
returns an exit code, or None for 0. With `leaves_nothing=True` the process ends there, without exit handlers.
What a handler adds to `arguments.last_steps` is done at the very end, unless the command is interrupted before.
"""

import argparse
import gc
import importlib
import io
import os
import signal
import socket
import sys
from collections.abc import Coroutine, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from typing import Any, NoReturn

from tenfold.base.secrets import hide_arguments, without_secrets
from tenfold.errors import BadInputError, TenfoldError

COMMANDS: dict[str, tuple[str, str]] = {
    # command: (module, summary)
    "app": ("app", "join, sync, share and restore from a page in the browser"),
    "put": ("files", "save a local file as a new file, or replace one, sending only what changed"),
    "get": ("files", "read a file, or part of it"),
    "write": ("files", "overwrite part of a file"),
    "append": ("files", "add to the end of a file"),
    "truncate": ("files", "set a file's size"),
    "stat": ("files", "show a file's size and version"),
    "history": ("history", "list a file's versions, with who saved each and when"),
    "restore": ("history", "make a file or a tree as it was at some time"),
    "check": ("health", "show which servers hold a file, or how healthy a tree is"),
    "repair": ("health", "have the servers restore a file's or a tree's shares now"),
    "revive": ("reviving", "save anew a file or tree that lost disks have left unavailable"),
    "conflicts": ("conflicts", "list or clear the versions that were kept because a save displaced them"),
    "cap": ("files", "weaken a cap, or show the cap of a path"),
    "mkdir": ("dirs", "make a directory"),
    "ls": ("dirs", "list a directory"),
    "find": ("find", "search the names under a directory"),
    "cp": ("copying", "copy files or whole trees to, from or within the grid"),
    "mv": ("dirs", "rename or move entries"),
    "ln": ("dirs", "give a file or directory a further name"),
    "rm": ("dirs", "move files or directories to the trash, or delete them for good"),
    "trash": ("trash", "list, restore or delete what has been removed in the last 30 days"),
    "share": ("share", "share with named people, see who has what, and remove one of them"),
    "unshare": ("dirs", "take back every cap of a file or tree, and keep its names"),
    "link": ("link", "send a file or folder to anyone, by an address that opens in a browser"),
    "usage": ("space", "show how much of your quota is used"),
    "tidy": ("space", "free at once what interrupted commands have left behind"),
    "alias": ("alias", "keep short names for caps, the same on all your devices"),
    "sync": ("sync", "keep a local folder and a directory the same, in both directions"),
    "mount": ("serving", "show a directory as a local folder, for any program to use"),
    "webdav": ("serving", "serve a directory to file managers"),
    "join": ("join", "set this device up from an invitation or a recovery code"),
    "recovery-code": ("join", "print the code that sets up another device, or replaces a lost one"),
    "rekey": ("join", "give this device the new key that the cooperative sent after another was lost"),
    "status": ("status", "show how the grid is, in the terminal or as a web page"),
    "doctor": ("doctor", "find what is wrong with a device or a server"),
    "server": ("server", "join, run and look after a volunteer's server"),
    "gateway": ("gateway", "serve members' links to browsers, without being able to read them"),
    "coop": ("coop", "found a cooperative, and admit and remove its servers and members"),
    "trustee": ("trustee", "be one of the five people of whom three can replace the cooperative's keeper"),
    "publish": ("publish", "give the servers a roster that the cooperative has signed"),
    "grid": ("grid", "run a whole grid on this machine"),
}

LINUX_ONLY = {
    "server": ", as every server does",
    "grid": ", as every server does",
    "mount": "; here, 'tenfold webdav' shows a directory to other programs",
}

# Messages about wrong usage and local paths repeat an argument, which may be a cap in the wrong place.
WRONG_PATH_ERRORS = (FileNotFoundError, FileExistsError, IsADirectoryError, NotADirectoryError)


class Parser(argparse.ArgumentParser):
    """Reports wrong usage like any other bad input."""

    def __init__(self, **options: Any) -> None:
        # To find the width for itself, argparse would import shutil and three compression libraries.
        super().__init__(formatter_class=partial(argparse.HelpFormatter, width=_columns() - 2), **options)

    def error(self, message: str) -> NoReturn:
        raise BadInputError(f"{message} (see '{self.prog} --help')")


def _columns() -> int:
    with suppress(OSError):
        return os.get_terminal_size().columns or 80
    return 80


def main(argv: Sequence[str] | None = None) -> int:
    for stream in (sys.stdout, sys.stderr) if sys.platform == "win32" else ():
        if isinstance(stream, io.TextIOWrapper):
            stream.reconfigure(encoding="utf-8", errors="backslashreplace")  # A pipe would get a small code page.
    if isinstance(sys.stdout, io.TextIOWrapper) and sys.stdout.errors == "strict":
        sys.stdout.reconfigure(errors="backslashreplace")  # A name may have letters that the locale lacks.
    try:
        arguments = _start() if argv is None else _parse(argv)
        with _ending_with(arguments, is_process=argv is None):
            code = _run(arguments)
        sys.stdout.flush()
        if argv is None and getattr(arguments, "leaves_nothing", False):
            os._exit(code)  # Taking the interpreter apart is a twentieth of a small command.
        return code
    except TenfoldError as error:
        return _fail(str(error), error.exit_code)
    except BrokenPipeError:
        return _fail("the output was closed before all was written", TenfoldError.exit_code)
    except OSError as error:
        kind = BadInputError if isinstance(error, WRONG_PATH_ERRORS) else TenfoldError
        where = f"{error.filename}: " if error.filename else ""
        return _fail(f"{where}{error.strerror or error}", kind.exit_code)
    except UnicodeEncodeError as error:
        return _fail(f"a name cannot be written in {error.encoding}; use a UTF-8 locale", BadInputError.exit_code)
    except KeyboardInterrupt:
        return _fail("interrupted", 128 + signal.SIGINT)
    finally:
        _drop_unwritable_output()


def _start() -> argparse.Namespace:
    """Imports make no garbage. Searching them for it, as they load and at exit, takes a fifth of a small command."""
    hide_arguments()
    gc.disable()
    _fill_closed_streams()
    arguments = _parse(sys.argv[1:])
    gc.freeze()
    gc.enable()
    return arguments


def _fill_closed_streams() -> None:
    """A socket would take a closed stream's number. These stand-ins fail when used for input or output."""
    for stream in sys.stdin, sys.stdout:
        if stream is None and sys.platform != "win32":
            socket.socket(socket.AF_UNIX).detach()  # Unlike the null device, /dev/stdin or /dev/stdout cannot open it.
    for name, access, mode in (("stdin", os.O_WRONLY, "r"), ("stdout", os.O_RDONLY, "w"), ("stderr", os.O_WRONLY, "w")):
        if getattr(sys, name) is None:
            setattr(sys, name, os.fdopen(os.open(os.devnull, access), mode))


def _drop_unwritable_output() -> None:
    """Python would otherwise complain of a closed pipe or a full disk again when it flushes at exit."""
    try:
        sys.stdout.flush()
    except OSError:
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())


def _parse(argv: Sequence[str]) -> argparse.Namespace:
    if argv and argv[0] in COMMANDS:
        name = argv[0]
        group, summary = COMMANDS[name]
        if name in LINUX_ONLY and sys.platform != "linux":
            raise TenfoldError(f"'tenfold {name}' needs Linux{LINUX_ONLY[name]}")
        parser = Parser(prog=f"tenfold {name}", description=summary)
        getattr(importlib.import_module(f"tenfold.cli.{group}"), f"add_{name.replace('-', '_')}")(parser)
        arguments, unknown = parser.parse_known_args(argv[1:])
        if not unknown:
            return arguments
        # Only the second way finds OUT in `get CAP --length 5 OUT`, and it allows no subcommands.
        return parser.parse_intermixed_args(argv[1:]) if parser.get_default("run") else parser.parse_args(argv[1:])
    if argv and argv[0].partition("=")[0] == "--home":
        at = 1 if "=" in argv[0] else 2
        if len(argv) > at and argv[at] in COMMANDS:
            return _parse([*argv[at:], *argv[:at]])
    overview = Parser(prog="tenfold", description="Encrypted storage for files that keep changing.")
    overview.add_argument("--version", action="version", version=_version())
    commands = overview.add_subparsers(metavar="COMMAND", required=True)
    for name, (_, summary) in COMMANDS.items():
        commands.add_parser(name, help=summary)
    return overview.parse_args(argv)


def _version() -> str:
    from importlib.metadata import version

    return f"tenfold {version('tenfold')}"


@contextmanager
def _ending_with(arguments: argparse.Namespace, *, is_process: bool) -> Iterator[None]:
    """A process that has begun its last steps has finished, and no signal may say otherwise."""

    def end() -> None:
        for number in signal.Signals if arguments.last_steps and is_process else ():
            if number.name in ("SIGINT", "SIGTERM", "SIGHUP"):
                signal.signal(number, signal.SIG_IGN)
        for step in arguments.last_steps:
            step()

    arguments.last_steps = []
    try:
        yield
    except BadInputError:  # Such as files that were skipped. A repeat would fare no better.
        end()
        raise
    end()


def _run(arguments: argparse.Namespace) -> int:
    result = arguments.run(arguments)
    if isinstance(result, Coroutine):
        from tenfold.base import interrupts

        result = interrupts.run(result)
    return int(result or 0)


def _fail(message: str, exit_code: int) -> int:
    print("tenfold:", without_secrets(" ".join(message.splitlines())), file=sys.stderr)
    return exit_code
