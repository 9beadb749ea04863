"""A file of keys or records with any one bit flipped is refused, and so is an endless one."""

import json
import os
import re
import resource
import subprocess

import pytest

from tenfold import connect_blocking
from tenfold.config.cooperative import Cooperative, Offer
from tenfold.config.device import create_device, load_device
from tenfold.config.members import read_members
from tenfold.config.server import create_server, load_server
from tenfold.errors import BadInputError
from tests.frozen.archive import ARCHIVES, unpack
from tests.live_grid import TENFOLD, tenfold


@pytest.fixture
def folder(tmp_path):
    offers = [Offer(f"s{n}", f"127.0.0.1:{n + 1}", 10**12, "") for n in range(10)]
    cooperative = Cooperative.found(tmp_path / "cooperative", offers)
    create_device(tmp_path / "home", cooperative.invite("Ida", 10**9).keys, cooperative.roster_raw)
    settings = {"data": str(tmp_path / "data"), "listen": "127.0.0.1:1"}
    create_server(tmp_path / "servers/1", cooperative.server_invitation("s1"), settings)
    return tmp_path


def identity_of_cooperative(path):
    with Cooperative.open(path.parent) as cooperative:
        return cooperative.identity().signer.seed


READERS = {
    "home/keys.json": lambda path: load_device(path.parent).keys,
    "servers/1/keys.json": lambda path: ((me := load_server(path.parent).identity).signer.seed, me.admission),
    "cooperative/cooperative-key.json": identity_of_cooperative,
    "cooperative/members.json": read_members,
}


def misread_places(path, read):
    """The offsets at which a flipped bit gives another answer and no error."""
    whole, places = path.read_bytes(), set()
    right = read(path)
    with path.open("r+b", buffering=0) as file:  # In place: ext4 flushes a file that is cut short and rewritten.
        for bit in range(8 * len(whole)):
            at = bit // 8
            os.pwrite(file.fileno(), bytes([whole[at] ^ 1 << bit % 8]), at)
            try:
                if read(path) != right:
                    places.add(at)
            except BadInputError:
                pass
            os.pwrite(file.fileno(), whole[at : at + 1], at)
    assert path.read_bytes() == whole
    return places


@pytest.mark.parametrize("name", READERS)
def test_no_flipped_bit_is_misread(folder, name):
    assert not misread_places(folder / name, READERS[name])


@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda archive: archive.name)
def test_old_keys_are_checked_as_far_as_they_can_be_and_a_devices_get_a_checksum(tmp_path, archive):
    unpack(archive, folder := tmp_path / "grid")
    for name in "servers/1/keys.json", "cooperative/cooperative-key.json":
        assert not misread_places(folder / name, READERS[name])
    text, read = (path := folder / "home/keys.json").read_text(), READERS["home/keys.json"]
    unproved = re.finditer(r'"(?:secret|device_seed)": "(.*)"', text)
    assert misread_places(path, read) <= {at for value in unproved for at in range(*value.span(1))}
    with connect_blocking(path.parent):
        pass
    assert not misread_places(path, read)


@pytest.mark.parametrize("command", [["recovery-code"], ["alias", "list"]])
def test_a_damaged_secret_stops_the_commands_that_use_it(folder, command):
    text = (path := folder / "home/keys.json").read_text()
    secret = json.loads(text)["secret"]
    path.write_text(text.replace(secret, "AB"[secret[0] == "A"] + secret[1:]))
    result = tenfold(*command, "--home", folder / "home", code=2)
    assert b"keys.json is damaged" in result.stderr and not result.stdout


@pytest.mark.parametrize(
    "command",
    [
        "join /dev/zero --home new",
        "join - --home new",
        "rekey /dev/zero --home home",
        "publish /dev/zero --home home",
        "server join /dev/zero --dir new --data shares",
        "server usage /dev/zero --dir servers/1",
        "coop found /dev/zero --dir new",
        "coop invite --table /dev/zero",
        "coop catch-up /dev/zero",
    ],
)
def test_an_endless_file_is_refused(folder, command):
    def limit_memory():
        resource.setrlimit(resource.RLIMIT_DATA, (1 << 30, 1 << 30))

    with open("/dev/zero", "rb") as zeros:
        options = {"cwd": folder, "stdin": zeros, "preexec_fn": limit_memory}
        result = subprocess.run([*TENFOLD, *command.split()], capture_output=True, check=False, **options)
    assert result.returncode == 2 and b"not the right file" in result.stderr
