"""Asking the desktop to open something, or to show a notification. What is here for macOS is untested."""

import html
import os
import subprocess
import sys
import threading
from contextlib import suppress
from pathlib import Path

_MOST_LETTERS = 250
_APPLESCRIPT = "on run words_\ndisplay notification (item 2 of words_) with title (item 1 of words_)\nend run"
_POWERSHELL = (
    "Add-Type -AssemblyName System.Windows.Forms, System.Drawing; $icon = New-Object System.Windows.Forms.NotifyIcon;"
    " $icon.Icon = [System.Drawing.SystemIcons]::Warning; $icon.Visible = $true;"
    " $icon.ShowBalloonTip(10000, $env:TENFOLD_TITLE, $env:TENFOLD_TEXT, 'Warning'); Start-Sleep 10; $icon.Dispose()"
)


def show(place: Path) -> None:
    """Opens a page in the browser, or a folder in the file manager."""
    if sys.platform == "win32":
        os.startfile(place)
    else:
        _start(["open" if sys.platform == "darwin" else "xdg-open", str(place)])


def notify(title: str, text: str) -> None:
    """Colleagues choose the names in these, so they are never part of a script. Not every desktop can show it."""
    title, text = f"Tenfold: {title}"[:_MOST_LETTERS], text[:_MOST_LETTERS]
    with suppress(OSError, ValueError):
        if sys.platform == "win32":
            _start(["powershell", "-NoProfile", "-Command", _POWERSHELL], TENFOLD_TITLE=title, TENFOLD_TEXT=text)
        elif sys.platform == "darwin":
            _start(["osascript", "-e", _APPLESCRIPT, title, text])
        else:
            _start(["notify-send", "--app-name=Tenfold", "--", title, html.escape(text, quote=False)])


def _start(command: list[str], **environment: str) -> None:
    """A browser that starts this way must outlast the app, and its Ctrl-C."""
    process = subprocess.Popen(
        command,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        env=os.environ | environment,
        start_new_session=True,
        creationflags=getattr(subprocess, "CREATE_NO_WINDOW", 0),
    )
    threading.Thread(target=process.wait, daemon=True).start()
