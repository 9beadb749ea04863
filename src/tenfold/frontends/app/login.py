"""Starting the app at login. On each system that is one file of the user's own. What is here for macOS is untested.

Switching it on also puts Tenfold in the system's menu, which is how a member finds the page again.
"""

import os
import plistlib
import re
import shlex
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from tenfold.format.crypto import tagged_hash

_SWITCHED_OFF = re.compile(r"^(Hidden *= *true|X-GNOME-Autostart-enabled *= *false)", re.MULTILINE)


class _Launcher(NamedTuple):
    path: Path
    write: Callable[[Path, list[str]], None]


def starts_at_login(home: Path) -> bool:
    """A desktop's own list of programs switches an entry off by a line in it."""
    if not (path := _launchers(home)[0].path).exists():
        return False
    if path.suffix != ".desktop":
        return True
    entry = os.fsdecode(path.read_bytes())
    return not _SWITCHED_OFF.search(entry) and f"Exec={_desktop_line([sys.executable])} " in entry


def start_at_login(home: Path, *, is_on: bool) -> None:
    at_login, in_menu = _launchers(home)
    if not is_on:
        return at_login.path.unlink(missing_ok=True)
    python = Path(sys.executable).with_name("pythonw.exe") if sys.platform == "win32" else sys.executable
    # Without -P, a file in the working directory could take the place of a module.
    command = [str(python), "-P", "-m", "tenfold", "app", "--home", str(home), "--quiet"]
    for (path, write), options in ((in_menu, []), (at_login, ["--no-browser"])):
        path.parent.mkdir(parents=True, exist_ok=True)
        write(path, command + options)


def _launchers(home: Path) -> tuple[_Launcher, _Launcher]:
    """The one for login, and the one in the menu. A user with several device folders has a pair for each."""
    user = Path.home()
    name = "Tenfold" if home == user / ".tenfold" else f"Tenfold-{tagged_hash('home', os.fsencode(home))[:3].hex()}"
    if sys.platform == "win32":
        menu = _folder("APPDATA", "AppData/Roaming") / "Microsoft/Windows/Start Menu/Programs"
        return _Launcher(menu / f"Startup/{name}.lnk", _shortcut), _Launcher(menu / f"{name}.lnk", _shortcut)
    if sys.platform == "darwin":
        return (
            _Launcher(user / f"Library/LaunchAgents/{name}.plist", _agent),
            _Launcher(user / f"Applications/{name}.command", _script),
        )
    return (
        _Launcher(_folder("XDG_CONFIG_HOME", ".config") / f"autostart/{name}.desktop", _desktop_entry),
        _Launcher(_folder("XDG_DATA_HOME", ".local/share") / f"applications/{name}.desktop", _desktop_entry),
    )


def _folder(variable: str, default: str) -> Path:
    return Path(os.environ.get(variable) or Path.home() / default)


def _desktop_line(command: list[str]) -> str:
    """Its words are quoted much as for a shell. The line is then escaped again, like any value in such a file."""
    words = " ".join('"' + re.sub(r'["`$\\]', r"\\\g<0>", word) + '"' for word in command)
    return words.replace("\\", "\\\\").replace("\n", "\\n").replace("%", "%%")


def _desktop_entry(path: Path, command: list[str]) -> None:
    line = _desktop_line(command)
    fields = f"Type=Application\nName=Tenfold\nIcon=folder-remote\nCategories=Network;\nExec={line}\n"
    path.write_bytes(os.fsencode(f"[Desktop Entry]\n{fields}"))


def _shortcut(path: Path, command: list[str]) -> None:
    if sys.platform == "win32":
        import pythoncom
        from win32com.shell import shell

        link = pythoncom.CoCreateInstance(
            shell.CLSID_ShellLink, None, pythoncom.CLSCTX_INPROC_SERVER, shell.IID_IShellLink
        )
        link.SetPath(command[0])
        link.SetArguments(subprocess.list2cmdline(command[1:]))
        link.QueryInterface(pythoncom.IID_IPersistFile).Save(str(path), 0)


def _agent(path: Path, command: list[str]) -> None:
    path.write_bytes(plistlib.dumps({"Label": path.stem, "ProgramArguments": command, "RunAtLoad": True}))


def _script(path: Path, command: list[str]) -> None:
    path.write_bytes(os.fsencode(f"#!/bin/sh\nnohup {shlex.join(command)} > /dev/null 2>&1 &\n"))
    path.chmod(0o755)
