"""Links in Chromium, at a phone's width, through a real gateway and grid."""

import base64
import json
import random
import time
from unittest import mock

import pytest

from tenfold.client.directory.moves.moving import Change
from tenfold.format.chunks import RECORD_BYTES
from tenfold.format.sections import Tag
from tenfold.format.weblink import Code
from tests.links.visitor import PHONE, post

noise = random.Random(84).randbytes
PNG = base64.b64decode(
    "iVBORw0KGgoAAAANSUhEUgAAAAEAAAABCAYAAAAfFcSJAAAADUlEQVR42mP8z8BQDwAEhQGAhKmMIQAAAABJRU5ErkJggg=="
)
STREAMED = (16 << 20) + 5


def test_a_link_opens_its_copy_until_it_is_revoked(grid, top, visitor):
    (top / "report.bin").put(data := noise(STREAMED))
    address = grid.cli("link", "create", top / "report.bin").text.splitlines()[-1]
    (top / "report.bin").remove(final=True)
    sent = []
    visitor.context.on("request", lambda request: sent.append(request.post_data or ""))
    assert visitor.open(address) == "" and visitor.download("report.bin") == data
    assert visitor.downloads[0].suggested_filename == "report.bin" and "/download/" in visitor.downloads[0].url
    assert any(sent) and base64.b64encode(Code.parse(address).key).decode() not in "".join(sent)
    grid.cli("link", "revoke", address)
    assert "taken this link back" in visitor.download("report.bin") and "taken this link back" in visitor.open(address)


def test_a_followed_folder_gives_every_shape_of_file_and_its_last_save(member, top, visitor):
    (top / "d/sub").mkdir(parents=True)
    wanted = {"empty": b"", "short é": b"x" * 1000, "holes": bytes(20_000) + b"end", "renamed": b"new"}
    for name in "empty", "short é", "renamed":
        (top / "d" / name).put(wanted[name] * (name != "renamed"))
    (top / "d/holes").create().write(20_000, b"end")
    spliced, data = (top / "d/sub/spliced").create(text := noise(900_000)), bytearray(text)
    (top / "d/shortcut").symlink("empty")
    (top / "outside").put(b"private")
    address = member.links.create(top / "d", follow=True).address
    spliced.edit(lambda draft: [draft.splice(at, 0, b"ins") for at in range(890_000, 0, -5000)])
    for at in range(890_000, 0, -5000):
        data[at:at] = b"ins"
    for content in b"first", b"new":
        (top / "d/tmp").create(content)
        (top / "d/tmp").rename(top / "d/renamed")
    member.links.all()
    assert visitor.open(address) == "" and sorted(visitor.names()) == sorted(["sub", "spliced", *wanted])
    assert {name: visitor.download(name) for name in (*wanted, "spliced")} == wanted | {"spliced": data}
    (top / "d/holes").remove()
    assert visitor.download("holes").startswith(("This file has been removed", "This file is not part"))
    (top / "d").unshare()
    assert visitor.download("empty").startswith(
        ("This file has been removed", "This file is not part", "This link has ended")
    )


def test_a_followed_file_shows_what_a_dead_mover_has_put_in_its_place(member, top, visitor):
    (top / "d").mkdir()
    (top / "d/new").put(b"new")
    file = (top / "f").create(b"old")
    address = member.links.create(top / "f", follow=True).address
    with mock.patch.object(Change, "_rewrite", mock.AsyncMock()):
        (top / "d/new").rename(top / "f")
    assert member.thread.run(file.twin.own_header).section(Tag.HEIR)
    assert visitor.open(address) == "" and visitor.download("f") == b"new"


def test_names_and_content_stay_text_and_pictures_are_shown(member, top, visitor):
    script = b"<script>top.name = 'ran'</script>"
    svg = b"<svg xmlns='http://www.w3.org/2000/svg' width='9' height='9'>%s</svg>" % script
    name, long = "<img src=x onerror=\"name='ran'\">.html", "w" * 200 + ".bin"
    for path, data in {
        name: script,
        "a.svg": svg,
        "b.png": PNG,
        "c.pdf": script,
        "x\u202efdp.exe": b"",
        long: b"",
    }.items():
        (top / path).put(data)
    visitor.open(member.links.create(top).address)
    assert {name, "x\ufffdfdp.exe", long} <= {*visitor.names()}
    assert visitor.press("Show", name).query_selector("pre").text_content() == script.decode()
    for picture, width, scheme in ("a.svg", 9, "data:"), ("b.png", 1, "blob:"):
        image = visitor.press("Show", picture).query_selector("img")
        assert image.evaluate("image => image.decode().then(() => image.naturalWidth)") == width
        assert image.get_attribute("src").startswith(scheme)
    if visitor.page.evaluate("navigator.pdfViewerEnabled"):
        assert visitor.press("Show", "c.pdf").query_selector("iframe")
    assert visitor.download(name) == script
    assert visitor.page.evaluate("[name, document.documentElement.scrollWidth]") == ["", PHONE["width"]]


def test_a_file_deep_in_folders_can_be_reached_on_a_phone(member, top, visitor):
    (deepest := top / "/".join("d" * 25)).mkdir(parents=True)
    (deepest / "bottom").put(b"found")
    visitor.open(member.links.create(top, follow=True).address)
    assert visitor.names() == [*"d" * 25, "bottom"] and visitor.download("bottom") == b"found"
    assert visitor.page.get_by_text("bottom").bounding_box()["width"] > PHONE["width"] / 4


def test_each_refusal_says_why(member, top, visitor):
    (top / "f.bin").put(data := noise(100_000))
    brief = member.links.create(top / "f.bin", days=1 / 86_400)
    once = member.links.create(top / "f.bin", most_bytes=len(data)).address
    assert "cut short" in visitor.open(once[:-9]) and "cut short" in visitor.open(once.partition("#")[0])
    code = Code.parse(once)
    assert "wrong key" in visitor.open(once.replace(str(code), str(code._replace(key=bytes(16)))))
    assert visitor.open(once) == "" and visitor.download("f.bin") == data
    assert "too little left" in visitor.download("f.bin")
    time.sleep(max(0, brief.expires.timestamp() - time.time()))
    assert "has expired" in visitor.open(brief.address)


def _swapped(reply, _):
    return reply[RECORD_BYTES : 2 * RECORD_BYTES] + reply[:RECORD_BYTES] + reply[2 * RECORD_BYTES :]


def _with_first_chunk_of(other):
    def change(reply, count):
        reply = bytearray(reply)
        for at in range(0, 3 * count * RECORD_BYTES, count * RECORD_BYTES):
            reply[at : at + RECORD_BYTES] = other[at : at + RECORD_BYTES]
        return bytes(reply)

    return change


@pytest.mark.parametrize("size", [30_000, STREAMED])
def test_what_a_gateway_has_altered_is_refused_and_not_saved(grid, member, top, visitor, size):
    """In the large file the fault is in the last run, when the browser has begun to save."""

    def altering(route):
        ask, verb = json.loads(route.request.post_data), route.request.url.rpartition("/")[2]
        status, reply = post(route.request.url, route.request.post_data_buffer)
        if base64.b64decode(ask["file"]) == file.cap.index and ask.get("first", last) == last:
            seen[verb] = reply
            reply = faults.get(verb, lambda reply, _: reply)(reply, ask.get("count"))
        route.fulfill(status=status, body=reply, headers={"Access-Control-Allow-Origin": "*"})

    def steps(header):
        return lambda *_: json.dumps([{"header": base64.b64encode(header).decode(), "number": ""}]).encode()

    seen, faults, last = {}, {}, size >> 20 << 8
    file = (top / "f.bin").create(data := noise(size + 3 * 4096))
    before = file.stat().header
    file.write(0, data[:1])
    address = member.links.create(top / "f.bin", follow=True).address
    visitor.context.route("**/1/*", altering)
    assert visitor.open(address) == "" and visitor.download("f.bin") == data
    old_run, header = seen["run"], file.write(last * 4096, b"later").header
    shorter = header[:45] + (size - 1).to_bytes(8) + header[53:]
    cases = [
        ("run", _with_first_chunk_of(old_run), "unsigned chunks"),
        ("run", _with_first_chunk_of(bytes(len(old_run))), "unsigned chunks"),
        ("run", _swapped, "pieces of different chunks"),
        ("run", lambda reply, _: reply[:4000], "too few records"),
        ("open", steps(shorter), "a bad signature"),
        ("open", steps(before), "a version from before the link"),
        ("open", steps((top / "g").create(b"g").stat().header), "another file"),
    ]
    for verb, fault, why in cases[: 1 if size == STREAMED else None]:
        faults = {verb: fault}
        assert why in visitor.download("f.bin")
