"""A large new file's upload goes on where it was, and passes the same checks as any other."""

import os

import pytest

from tenfold.client.api.file import File
from tenfold.client.local.tickets import RESUMABLE_BYTES
from tests.cluster.test_resuming import LEFT_MIB, member
from tests.sync.test_left_out import LIST

__all__ = ["member"]


def test_an_interrupted_upload_of_a_new_file_is_resumed(member):
    (top := member.folder / "folder").mkdir()
    os.link(member.source, top / "film")
    member.interrupt("sync", "work:", top, "--once")
    _, sent_mib = member.finish("sync", "work:", top, "--once")
    assert sent_mib < LEFT_MIB + 0.2 and member.has_source_at("work:film")


@pytest.mark.parametrize("meanwhile", ["left out", "taken"])
async def test_it_gets_no_name_that_is_left_out_or_taken_meanwhile(a, root, on_grid, monkeypatch, meanwhile):
    async def creating(file, *arguments, **options):
        made = await create(file, *arguments, **options)
        if options.get("recorded"):
            monkeypatch.undo()
            a.write({LIST: b"film"}) if meanwhile == "left out" else (root / "film").create(b"theirs")
        return made

    a.write({"film": (film := os.urandom(RESUMABLE_BYTES + 1))})
    create = File.create
    monkeypatch.setattr(File, "create", creating)
    await a.once_in_process()
    assert on_grid().get("film") == (None if meanwhile == "left out" else b"theirs")
    assert film in a.files().values()
