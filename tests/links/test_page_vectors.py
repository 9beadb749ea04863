"""The page's own reading of the formats, against docs/vectors/, in Chromium."""

import json
from pathlib import Path

import pytest

from tenfold.format import pointer
from tenfold.format.caps import WriteCap
from tenfold.format.verdict import Ticket
from tenfold.format.weblink import Code, Record
from tenfold.frontends.gateway.site import page_files
from tests.browser import chromium
from tests.format.make_vectors import material

FOLDER = Path(__file__).parents[2] / "docs/vectors"
CHUNK, OPENER, EXTENTS, STATEMENTS, LINK = (
    json.loads((FOLDER / f"{name}.json").read_text()) for name in ("chunk", "opener", "extents", "statements", "link")
)
CAP = WriteCap(bytes.fromhex(STATEMENTS["secret"]))
KEY, ORIGIN = CAP.read_cap().read_key.hex(), "http://127.0.0.1:1/"
SCRIPT = """async (given) => {{
    const f = {{ ...await import("./format.js"), ...await import("./link.js") }};
    const [b, hex] = [(text) => Uint8Array.fromHex(text), (bytes) => bytes.toHex()];
    try {{ {} }} catch (error) {{ if (error instanceof f.Refusal) return null; throw error; }}
}}"""


@pytest.fixture(scope="module")
def run():
    """`run(code, given)` is None if the page refuses. No request leaves the browser."""

    def serve(route):
        name = route.request.url.removeprefix(ORIGIN)
        route.fulfill(body=files.get(name, b""), content_type="text/javascript" if name else "text/html")

    files = page_files(ORIGIN)
    with chromium() as browser:
        (page := browser.new_page()).route("**", serve)
        page.goto(ORIGIN)
        yield lambda code, given: page.evaluate(SCRIPT.format(code), given)


def test_chunks(run):
    def records(sealed):
        return [sealed[2758 * share : 2758 * (share + 1)] + OPENER["open"][share] for share in range(3)]

    leaves = "return given.map((record, share) => hex(f.leafOf(b(record), share)))"
    assert run(leaves, CHUNK["records"]) == [CHUNK["leaf"]] * 10
    assert run(leaves, records(OPENER["sealed"])) == [OPENER["leaf"]] * 3
    unseal, plaintext = "return hex(f.unseal(given[0].map(b), given[1], b(given[2])))", material("a")[1].hex()
    for three in CHUNK["records"][:3], records(OPENER["sealed"]):
        assert (run(unseal, [three, 5, KEY]), run(unseal, [three, 6, KEY])) == (plaintext, None)


@pytest.mark.parametrize("table", EXTENTS["tables"], ids=lambda table: table["why"])
def test_extents(run, table):
    code = """const head = { ...given, sections: { 2: b(given.section) } }, places = [];
        const page = (chunk) => b((given.pages[chunk] ?? "").padEnd(8192, "0"));
        for await (const [chunk, length] of f.extents(head, b(given.key), page)) places.push([4096 * chunk, length]);
        return places;"""
    assert run(code, table | {"key": EXTENTS["read_key"]}) == table["places"]


def test_headers(run):
    """The page leaves to servers those checks that only keep a file's own writer within limits."""
    code = f"return hex((await f.header(b(given), b('{CAP.index.hex()}'))).id)"
    for good in STATEMENTS["good"]["header"], STATEMENTS["with_sections"]:
        assert run(code, good["bytes"]) == good["id"]
    forged = [bad for bad in STATEMENTS["bad"] if bad["reason"] in ("wrong-key", "bad-signature", "unknown-format")]
    forged += [STATEMENTS["good"]["claim"], STATEMENTS["good"]["notice"]]
    assert [run(code, bad["bytes"]) for bad in forged] == [None] * 10


def test_pointers_also_one_that_a_finished_move_announces(run):
    code = """const [sections, key, number] = given;
        const raw = Object.entries(sections).map(([tag, body]) => [tag, b(body)]);
        return f.successor({ sections: Object.fromEntries(raw) }, b(key), b(number)).map(hex).join("");"""
    new, ticket = WriteCap(bytes(32)), Ticket(WriteCap(b"v" * 32), b"n" * 16)
    section, wanted = pointer.leading(CAP, new, 1), new.read_cap().body.hex()
    for key in KEY, pointer.pointer_cap(CAP).read_key.hex():
        assert run(code, [{"3": section.hex()}, key, ""]) == wanted
    heir = {"4": pointer.announcing(CAP, section, ticket).hex()}
    assert [run(code, [heir, KEY, number]) for number in (ticket.number.hex(), "00" * 16, "")] == [wanted, None, None]
    assert run(code, [{"3": pointer.closed(new).hex()}, KEY, ""]) is None


def test_a_links_code_and_record(run):
    code = "const { ticket, key } = f.parseCode(given); return [hex(ticket), hex(key)]"
    parsed = Code.parse(f"<https://example.org/#{LINK['code']}>.")
    assert run(code, LINK["code"]) == [LINK["ticket"], LINK["key"]] == [parsed.ticket.body.hex(), parsed.key.hex()]
    assert [run(code, text) for text in (LINK["code"][:-2], LINK["code"].replace("tf1", "tf2"), "")] == [None] * 3
    record = Record.parse(raw := bytes.fromhex(LINK["record"]))
    assert (record.expires_s, record.most_bytes) == (LINK["expires"], LINK["bytes"])
    assert [file.path for file in record.manifest(parsed.key).files] == ["d/é"] and record.indexes == {CAP.index}
    assert Record.of(record.manifest(parsed.key), *record[:2], parsed.key, record.sealed[:12]).pack() == raw


@pytest.mark.parametrize("answers", [True, False])
def test_outside_chromium_a_download_fails_if_its_page_falls_silent(run, answers):
    """Firefox would end the worker, and pass what it has for the whole file. Its surroundings are mocks here."""
    code = """const [source, answers] = given, on = {}, ticks = [];
        const scope = { navigator: {}, registration: { scope: "" }, setInterval: (tick) => ticks.push(tick) };
        scope.addEventListener = (kind, listener) => (on[kind] = listener);
        new Function(...Object.keys(scope), source)(...Object.values(scope));
        const send = (data, ...ports) => on.message({ data, ports, waitUntil() {} });
        let reply;
        const port = { postMessage({ wants, address }) {
            if (wants === "frame") on.fetch({ request: { url: address }, respondWith: (given) => (reply = given) });
            if (wants === "sign" && answers) send(address);
        } };
        send({ name: "f", size: 0 }, port);
        await new Promise((resolve) => setTimeout(resolve));
        for (let tick = 0; tick < 6; tick++) ticks[0]();
        if (answers) port.onmessage({ data: {} });
        const waiting = new Promise((resolve) => setTimeout(resolve, 20000, "waiting"));
        return await Promise.race([reply.blob().then(() => "saved", () => "failed"), waiting]);"""
    assert run(code, [page_files(ORIGIN)["saver.js"].decode(), answers]) == ("saved" if answers else "failed")
