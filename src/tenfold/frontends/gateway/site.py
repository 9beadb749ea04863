"""The page as a folder of static files, for any web host."""

from importlib.resources import files
from pathlib import Path

from tenfold.config.gateway import parse_url
from tenfold.config.private import make_folder

INDEX = "index.html"


def page_files(gateway: str) -> dict[str, bytes]:
    """By name. The page may talk to this gateway only."""
    found = {one.name: one.read_bytes() for one in (files(__package__) / "page").iterdir() if one.is_file()}
    return found | {INDEX: found[INDEX].replace(b"{gateway}", parse_url(gateway).encode())}


def write_page(folder: Path, gateway: str) -> None:
    make_folder(folder)
    for name, content in page_files(gateway).items():
        (folder / name).write_bytes(content)
