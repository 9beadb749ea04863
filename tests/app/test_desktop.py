"""Starting at login, and notifications. The user's folders are temporary, and the desktop's programs are mocks."""

import os
import plistlib
import subprocess
import sys
from types import SimpleNamespace
from unittest import mock

import pytest
from playwright.sync_api import expect

from tenfold.frontends.app import desktop, login
from tenfold.frontends.app.needs import Need, Notifier


def test_the_switch_leaves_a_command_that_syncs_with_no_browser_and_prints_no_secret(ann):
    entry, switch = ann.user / ".config/autostart/Tenfold.desktop", ann.page.get_by_role("switch")
    switch.press("Space")
    expect(switch).to_be_checked()
    assert "--no-browser" not in (ann.user / ".local/share/applications/Tenfold.desktop").read_text()
    command = entry.read_text().partition("Exec=")[2]
    switch.click()
    expect(switch).not_to_be_checked()
    assert not entry.exists()

    ann.stop()
    ann.cli("put", "-", "home:news", stdin=b"overnight")
    ann.process = subprocess.Popen(f"exec {command}", shell=True, env=ann.environment, stdout=subprocess.PIPE)
    ann.has("news", b"overnight")
    ann.process.terminate()
    assert ann.process.communicate()[0] == b"" and len(ann.calls("xdg-open")) == 1


@pytest.fixture
def system(tmp_path, monkeypatch):
    """`system(platform)` has the app believe that it runs there. Returns the mock that starts programs."""

    def pretend(platform):
        for module in (login, desktop):
            monkeypatch.setattr(module, "sys", SimpleNamespace(platform=platform, executable="/my env/python"))
        monkeypatch.setattr(desktop, "_start", start := mock.Mock())
        return start

    with mock.patch.dict(
        os.environ, {"HOME": str(tmp_path), "XDG_CONFIG_HOME": "", "XDG_DATA_HOME": "", "APPDATA": ""}
    ):
        yield pretend


def test_linux_quotes_a_folder_as_desktop_entries_do(system, tmp_path):
    system("linux")
    login.start_at_login(tmp_path / '100% $a "b" \\', is_on=True)
    [entry] = (tmp_path / ".config/autostart").iterdir()
    assert r'/100%% \\$a \\"b\\" \\\\" "--quiet"' in entry.read_text()
    assert not login.starts_at_login(tmp_path / ".tenfold")


def test_windows_gets_a_shortcut_that_opens_no_console(system, tmp_path):
    system("win32")
    with mock.patch.dict(sys.modules, dict.fromkeys(["pythoncom", "win32com", "win32com.shell"], com := mock.Mock())):
        login.start_at_login(home := tmp_path / ".tenfold", is_on=True)
    link = com.CoCreateInstance()
    link.SetPath.assert_called_with("/my env/pythonw.exe")
    link.SetArguments.assert_called_with(f"-P -m tenfold app --home {home} --quiet --no-browser")
    startup = tmp_path / "AppData/Roaming/Microsoft/Windows/Start Menu/Programs/Startup"
    link.QueryInterface().Save.assert_called_with(str(startup / "Tenfold.lnk"), 0)


def test_macos_gets_a_launch_agent(system, tmp_path):
    system("darwin")
    login.start_at_login(home := tmp_path / ".tenfold", is_on=True)
    agent = plistlib.loads((tmp_path / "Library/LaunchAgents/Tenfold.plist").read_bytes())
    assert agent["RunAtLoad"] and agent["ProgramArguments"][-3:] == [str(home), "--quiet", "--no-browser"]
    login.start_at_login(home, is_on=False)
    assert not login.starts_at_login(home)


@pytest.mark.parametrize("platform", ["linux", "win32", "darwin"])
def test_a_name_in_a_notification_is_neither_script_nor_markup(system, platform):
    start = system(platform)
    desktop.notify(name := "-e '\"$(x) <a>", name)
    (command,), environment = start.call_args
    if platform == "win32":
        assert environment["TENFOLD_TEXT"] == name and "$(x)" not in " ".join(command)
    else:
        assert command[-2:] == [f"Tenfold: {name}", name if platform == "darwin" else "-e '\"$(x) &lt;a&gt;"]
        assert "$(x)" not in " ".join(command[:-2])


def test_a_need_is_notified_if_it_lasts_and_once_even_if_it_comes_and_goes(system):
    start, notifier = system("linux"), Notifier()
    for titles in ["x"] * 3 + ["a"] * 5 + ["x"] + ["a"] * 5 + ["abc"] * 5:
        notifier.tell(Need(title, "Do this.") for title in titles)
    assert [call.args[0][-2] for call in start.call_args_list] == ["Tenfold: a", "Tenfold: b, and 1 more"]


@pytest.mark.parametrize(
    ("old", "new"),
    [("Name=", "Hidden=true\nName="), ("Name=", "X-GNOME-Autostart-enabled=false\nName="), ("my env", "gone")],
)
def test_the_switch_is_off_if_the_desktop_would_start_nothing(system, tmp_path, old, new):
    system("linux")
    login.start_at_login(home := tmp_path / ".tenfold", is_on=True)
    assert login.starts_at_login(home)
    [entry] = (tmp_path / ".config/autostart").iterdir()
    entry.write_text(entry.read_text().replace(old, new))
    assert not login.starts_at_login(home)
