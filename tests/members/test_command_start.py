"""Imports are most of a small command's time. See journal/command-start.md."""

import re

import pytest

UNNEEDED = (
    *("aiohttp", "jinja2", "prometheus_client", "segno", "tqdm"),
    *("bz2", "email", "http", "importlib.metadata", "json", "lzma", "multiprocessing", "shutil", "tempfile"),
    *("tenfold.admin", "tenfold.grid", "tenfold.server", "tenfold.store"),
    *("tenfold.client.history.rewinding", "tenfold.client.sharing", "tenfold.client.weblinks"),
    *("tenfold.frontends.app", "tenfold.frontends.mount", "tenfold.frontends.sync", "tenfold.frontends.webdav"),
)


@pytest.mark.parametrize("verb", ["write", "get"])
def test_a_small_command_loads_no_heavy_module_that_it_does_not_need(shared_grid, tmp_path, verb):
    (small := tmp_path / "small").write_bytes(b"seeds 12\n")
    cap = shared_grid.cli("put", small).text
    arguments = (small, "--offset", 3) if verb == "write" else ()

    done = shared_grid.cli(verb, cap, *arguments, env={"PYTHONVERBOSE": "1"})

    loaded = set(re.findall(r"^import '([\w.]+)'", done.stderr.decode(), re.MULTILINE))
    assert "tenfold.client.api.file" in loaded
    assert not loaded.intersection(UNNEEDED)
