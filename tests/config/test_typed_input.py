"""Codes, settings and tables as people really paste and save them."""

import random
import re
from pathlib import Path

import pytest

from tenfold.config.codes import decode_code, encode_code
from tenfold.config.cooperative import Offer
from tenfold.config.members import Applicant
from tenfold.config.offers import members_table, read_applicants, read_offers
from tenfold.config.settings import Settings, format_settings, parse_settings, read_settings
from tenfold.config.units import parse_rate, parse_size, show_size
from tenfold.errors import BadInputError

PAYLOAD = random.Random(1).randbytes(300)
CODE = encode_code(PAYLOAD)
PLAIN = "data = /mnt/spare disk/shares\nlisten = 0.0.0.0:7310\ndisk = 1.5 TB\nbandwidth = 20 Mbit/s\n"
MEANT = Settings(Path("/mnt/spare disk/shares"), "0.0.0.0:7310", None, 1_500_000_000_000, 2_500_000)
TABLE = "name,address,disk,zone\nZoë's barn,barn.example.org:7310,2 TB,North\nmill,[::1]:7311,500 GB,\n"
OFFERS = [
    Offer("Zoë's barn", "barn.example.org:7310", 2 * 10**12, "north"),
    Offer("mill", "[::1]:7311", 5 * 10**11, ""),
]


def test_codes_of_every_length_come_back():
    for length in range(100):
        assert decode_code(encode_code(PAYLOAD[:length]) + " thanks") == PAYLOAD[:length]


@pytest.mark.parametrize(
    "pasted",
    [
        CODE.upper(),
        f"\ufeff  \u201c{CODE}\u201d\r\n",
        re.sub("(.{7})", "\\1\r\n> ", CODE),
        re.sub("(.{50})", "\\1\u200b\u00a0\u00ad", CODE),
        f"Here is your Tenfold code:\n\n{CODE}\n\nSee you on the 12th",
        CODE[:13] + CODE[13:].replace("o", "0").replace("l", "1"),
    ],
)
def test_a_pasted_code_is_read(pasted):
    assert decode_code(pasted) == PAYLOAD


def test_every_typo_is_refused_and_nearly_all_are_placed():
    places = [at for at in range(13, len(CODE)) if CODE[at] != "."]
    placed = 0
    for at in places:
        wrong = "x" if CODE[at] != "x" else "y"
        for typed in (CODE[:at] + wrong + CODE[at + 1 :], CODE[:at] + CODE[at + 1 :], CODE[:at] + "9" + CODE[at:]):
            with pytest.raises(BadInputError) as error:
                decode_code(typed)
            placed += bool(re.search(rf"block {CODE[:at].count('.')}\b", str(error.value)))
    assert placed > 0.99 * 3 * len(places)


def test_a_cut_or_newer_code_is_named():
    with pytest.raises(BadInputError, match="cut short"):
        decode_code(CODE[: CODE.rindex(".")])
    with pytest.raises(BadInputError, match="newer release"):
        decode_code(CODE.replace("tenfold1", "tenfold2"))


@pytest.mark.parametrize(
    "saved",
    [
        PLAIN,
        "\ufeff" + PLAIN.replace("\n", "  \r\n"),
        PLAIN.replace("\n", "\r"),
        "".join(f"\t {line}\n\n" for line in PLAIN.splitlines()),
        PLAIN.replace(" = ", ":").replace("disk:", "Disk:"),
        PLAIN.replace("= ", '= "').replace("\n", '"  # mine\n'),
        PLAIN.replace("= ", "= \u201c").replace("\n", "\u201d\n"),
        PLAIN.replace("\n", " ; a note\n") + "metrics =\n",
        PLAIN.replace("1.5 TB", "1500gb").replace("20 Mbit/s", "2.5\u00a0MB/s"),
        PLAIN.replace("Mbit/s", "Mbps"),
        PLAIN.replace("1.5", "1,5"),
    ],
)
def test_settings_as_people_save_them(tmp_path, saved):
    (tmp_path / "server.conf").write_bytes(saved.encode())
    assert read_settings(tmp_path) == MEANT


@pytest.mark.parametrize(
    ("saved", "message"),
    [
        (PLAIN.replace("1.5 T", "1.500 G").encode(), "line 3: '1.500 GB' .* write 1500 GB or 1.5 GB"),
        (PLAIN.replace("20 M", "20,000 k").encode(), "line 4: .* write 20000 kbit/s or 20 kbit/s"),
        (PLAIN.replace("1.5 T", "1 500 G").encode(), "line 3: '1 500 GB' is not a size.*thousands"),
        (PLAIN.replace("1.5 TB", "1500").encode(), "line 3.*give a unit"),
        (PLAIN.replace("Mbit/s", "M").encode(), "line 4.*not a rate"),
        (PLAIN.replace("bandwidth", "bandwith").encode(), "line 4: there is no setting 'bandwith'"),
        (PLAIN.replace(":7310", "").encode(), "line 2.*not HOST:PORT"),
        (PLAIN.replace("= /", '= "/').encode(), "line 1.*not closed"),
        ((PLAIN + "disk = 2 TB").encode(), "line 5: disk is already set on line 3"),
        (b"disk = 2 TB", "needs a line 'data = ...'"),
        (PLAIN.encode("utf-16"), "not UTF-8"),
    ],
)
def test_bad_settings_are_named(tmp_path, saved, message):
    (tmp_path / "server.conf").write_bytes(saved)
    with pytest.raises(BadInputError, match=message):
        read_settings(tmp_path)


@pytest.mark.parametrize("path", ["/a #1/b", "/a;b", "/Zoë's", '/say "x"', "/a=b: c", "/ends in a space "])
def test_a_written_path_is_read_back(path):
    text = format_settings({"data": path, "listen": "127.0.0.1:1"})
    assert parse_settings(text, Path("/etc/server.conf")).data == Path(path)


@pytest.mark.parametrize("path", ['/say "x" #y', "/two\nlisten = lines"])
def test_a_path_that_would_be_misread_is_refused(path):
    with pytest.raises(BadInputError, match="plainer name"):
        format_settings({"data": path})


@pytest.mark.parametrize(
    "saved",
    [
        TABLE,
        "\ufeff" + TABLE.replace(",", ";").replace("\n", "\r\n"),
        TABLE.replace(",", "\t").replace("ë", "e\u0308"),
        "Our servers,,,\n,,,\n" + TABLE.replace(",", " , ").replace("name", "Name") + ",,,\n\n",
        "".join(f"phone,{line}\n" for line in TABLE.splitlines()),
        TABLE.replace("zone", "Zone (optional)").replace("name", "Name*").replace("address", "Address [host:port]"),
        TABLE.replace("zone", "Zones:").replace("disk", "Disk (GB)").replace("500 GB", "500"),
        TABLE.replace(",", ";").replace("500 GB", "0,500 TB"),
    ],
)
def test_tables_as_spreadsheets_save_them(tmp_path, saved):
    (path := tmp_path / "servers.csv").write_bytes(saved.encode())
    assert read_offers(path) == OFFERS


@pytest.mark.parametrize(
    ("saved", "message"),
    [
        (TABLE.partition("\n")[2], "needs a heading row"),
        (TABLE.replace("2 TB", "2,5 TB"), "line 2: it has more cells than the heading"),
        (TABLE.replace("500 GB", ""), "line 3: the disk is missing"),
        (TABLE.replace("2 TB", "2.000 GB"), "line 2: '2.000 GB' can be read in two ways; write 2000 GB or 2 GB"),
        (TABLE.replace("2 TB", "1.125 TB"), "line 2: .* write 1125 TB or 1.1250 TB"),
        (TABLE.replace("zone", "Region"), "line 1: if 'Region' is the zone, name it zone"),
        (TABLE.replace("zone", ""), "line 1: if '' is the zone"),
        (TABLE.replace("zone", "zone,Zone (old)"), "line 1: the heading has two columns named zone"),
        (TABLE.replace("North", '"North'), "line 2: check its quotation marks"),
        (TABLE.replace("mill", "ZOË'S BARN"), "line 3: an earlier row is named"),
    ],
)
def test_bad_tables_are_named(tmp_path, saved, message):
    (path := tmp_path / "servers.csv").write_text(saved)
    with pytest.raises(BadInputError, match=message):
        read_offers(path)


def test_amounts():
    assert [parse_size(text) for text in ("3TB", "1 GiB", "2 t", "10 bytes")] == [3 * 10**12, 1 << 30, 2 * 10**12, 10]
    assert [parse_rate(text) for text in ("8 Mb/s", "8 MB/s", "8mbit")] == [10**6, 8 * 10**6, 10**6]
    assert [show_size(size) for size in (0, 999, 999_600, 1.5e12)] == ["0 B", "999 B", "1 MB", "1.5 TB"]


@pytest.mark.parametrize("text", ["1500,000", "1,5", "1500.000 bytes"])
def test_bytes_have_no_decimals(text):
    with pytest.raises(BadInputError, match="whole number"):
        parse_size(text)


def test_a_table_of_members(tmp_path):
    (path := tmp_path / "members.csv").write_text("Name;Mail;Quota (GB)\nZoë;z@example.org;50\nSam;s@example.org;\n")
    assert read_applicants(members_table(path), 10**9) == [
        Applicant("Zoë <z@example.org>", 50 * 10**9),
        Applicant("Sam <s@example.org>", 10**9),
    ]
    path.write_text("name,E-mail address,phone,flat\nZoë,z@example.org,555 0101,4 B\n")
    assert read_applicants(members_table(path), None) == [Applicant("Zoë <z@example.org>", 15 * 10**9)]
    for heading, cell in ("space", "50 GB"), ("Space (GB)", "50"), ("Storage quota", "50"):
        path.write_text(f"name,{heading}\nZoë,{cell}\n")
        with pytest.raises(BadInputError, match=r"line 1: if '.*' is the quota"):
            read_applicants(members_table(path), None)


@pytest.mark.parametrize(
    "name", ["Total", "TOTAL:", "Grand Total", "Subtotal", "#N/A", "#NV", "#REF!", "#NAME?", "Err:502"]
)
def test_what_a_spreadsheet_writes_by_itself_is_nobodys_name(tmp_path, name):
    (path := tmp_path / "members.csv").write_text(f"name,quota\nTotal Recall Club,5 GB\n#choir,1 GB\n{name},6 GB\n")
    with pytest.raises(BadInputError, match=r"line 4: .* is not a name"):
        read_applicants(members_table(path), None)
