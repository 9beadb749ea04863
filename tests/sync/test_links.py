"""A link to a colleague's directory is synced in place. Removing it from the folder drops only the link."""

import pytest

import tenfold
from tenfold.client.directory.hints.change_log import change_log_cap
from tenfold.frontends.sync.grid.remote import RemoteTree
from tenfold.frontends.sync.leaving_out.ignoring import Rules
from tests.live_grid import tenfold as run
from tests.sync.conftest import files_under

THEIRS = {"sums": b"sums", "2026/old": b"old", "2026/older": b"older"}
MINE = {"notes": b"notes", "work/plan": b"plan"}
ALL = MINE | {f"work/ledgers/{path}": content for path, content in THEIRS.items()}


@pytest.fixture
def theirs(live):
    with tenfold.connect_blocking(live.home) as grid:
        ((top := grid.path(grid.create(directory=True).cap)) / "2026").mkdir()
        for path, content in THEIRS.items():
            (top / path).create(content)
        yield top


@pytest.fixture
def link(a, root, live, theirs):
    def link(cap=None):
        a.write(MINE), a.once(), live.cli("ln", str(cap or theirs.cap()), f"{a.cap}/work/ledgers"), a.once()
        assert a.files() == ALL

    return link


def test_changes_go_both_ways(a, theirs, link):
    link(), a.write({"work/ledgers/sums": b"mine", "work/ledgers/new/x": b"x"}), (theirs / "2026/old").put(b"theirs")
    a.shell("cd work/ledgers && rm 2026/older && mv 2026 past"), a.once()
    assert files_under(theirs) == {"sums": b"mine", "new/x": b"x", "past/old": b"theirs"}
    assert a.files()["work/ledgers/past/old"] == b"theirs"


@pytest.mark.parametrize("has_other_readers", [False, True])
def test_a_directory_that_both_have_made_is_one_unless_it_has_other_readers(a, theirs, link, has_other_readers):
    link(), (theirs / "2027").mkdir(), a.write({"work/ledgers/2027/mine": b"mine"})
    if has_other_readers:
        (theirs / "2027").read_cap()
    a.once(code=int(has_other_readers))
    assert ("2027/mine" in files_under(theirs)) != has_other_readers


@pytest.fixture(params=["in a link", "of their own"])
def doubted(request, a, live, root, theirs, link):
    """A directory that both have made, and that has other readers. The member has renamed theirs, as advised.

    Gives the names in the inner directory of the other.
    """
    link()
    holder, at = (theirs, "work/ledgers") if request.param == "in a link" else (root / "work", "work")
    (holder / "2027/q1").mkdir(parents=True), (holder / "2027/q1/theirs").create(b"theirs")
    inner = (holder / "2027/q1").entry().cap
    (holder / "2027").read_cap(), a.write({f"{at}/2027/q1/mine": b"mine"}), a.once(code=1)
    a.shell(f"cd {at} && mv 2027 mine"), a.once()
    assert (holder / "mine/q1/mine").open().read() == b"mine"
    return live.cli("ls", str(inner)).stdout.decode().split()


def test_renaming_one_that_is_in_doubt_sends_nothing_to_its_namesakes_inner_directory(doubted):
    assert "mine" not in doubted


def test_renaming_one_that_is_in_doubt_moves_none_of_its_namesakes_files(a, doubted):
    assert "theirs" in doubted and not [path for path in a.files() if path.endswith("mine/q1/theirs")]


@pytest.mark.parametrize("answer", ["mv 2027 mine", "rm -r 2027"])
def test_one_that_is_in_doubt_gets_no_files_and_takes_none_along_that_both_have(a, root, on_grid, answer):
    (root / "2027").mkdir(), (root / "2027/same").create(b"same"), (root / "2027").read_cap()
    a.write({"2027/same": b"same", "notes": b"notes"}), a.once()
    a.shell("rm -r .tenfold-sync/* && echo > 2027/mine")
    (root / "2027/theirs").create(b"theirs"), a.once(code=1)
    assert "2027/theirs" not in a.files()
    a.shell(answer), a.once()
    assert a.files() == on_grid() and {"2027/same", "2027/theirs"} == {at for at in on_grid() if "2027" in at}


def test_one_that_comes_into_doubt_by_a_conflict_takes_no_compared_files_along(a, root, on_grid):
    theirs = {"2027/same": b"same", "2027/plan": b"theirs"}
    (root / "2027").mkdir(), [(root / path).create(content) for path, content in theirs.items()]
    (root / "2027").read_cap(), a.write(theirs | {"2027/plan": b"mine", "notes": b"notes"})
    assert "--release" in a.once(code=1)
    a.shell("mv 2027 mine"), a.once()
    assert a.files() == on_grid() and theirs.items() <= on_grid().items() and b"mine" in on_grid().values()


def test_a_read_only_one_refuses_only_its_own_changes(a, theirs, link, on_grid):
    link(theirs.cap().read_cap()), a.write({"work/ledgers/sums": b"mine", "notes": b"edited"}), a.once(code=4)
    assert on_grid() == ALL | {"notes": b"edited"} and a.status()["problems"].keys() == {"work/ledgers/sums"}
    a.shell("rm -r work/ledgers"), a.once()
    assert on_grid() == MINE | {"notes": b"edited"}


@pytest.mark.parametrize(
    "command",
    [
        "rm -r work/ledgers",
        "rm -r work",
        "mv work/ledgers ..",
        "mv work/ledgers/2026 . && rm -r work/ledgers",
        "rm -r work/ledgers && echo private > work/ledgers",
        "rm -r work/ledgers && mkdir work/ledgers && echo private > work/ledgers/sums",
    ],
)
def test_removing_it_drops_only_the_link_whatever_has_changed_there(a, b, theirs, link, on_grid, command):
    link(), b.once(), a.shell(command), (theirs / "sums").put(b"edited")
    files = a.files()
    a.once(), b.once()
    assert files_under(theirs) == THEIRS | {"sums": b"edited"} and not theirs.trash()
    assert a.files() == b.files() == on_grid() == files


def test_so_does_a_removal_that_passes_have_followed_in_part(a, theirs, link, on_grid):
    link(), a.shell("rm -r work/ledgers/sums work/ledgers/2026/old"), a.once(), a.shell("rm -r work/ledgers/2026")
    a.once(), a.shell("rm -r work/ledgers"), a.once()
    assert files_under(theirs) == THEIRS and a.files() == on_grid() == MINE


def test_renaming_it_moves_only_the_link(a, root, theirs, link):
    link(), a.shell("mkdir new && mv work/ledgers new/accounts"), a.once()
    assert (root / "new/accounts").cap() == theirs.cap() and files_under(theirs) == THEIRS and not theirs.trash()


def test_no_key_moves_into_or_out_of_it(a, root, theirs, link, on_grid):
    link()
    caps = {(root / "notes").cap(), (theirs / "sums").cap()}
    a.shell("mv notes work/ledgers && mv work/ledgers/sums ."), a.once()
    assert a.files() == on_grid() and not caps & {(root / "sums").cap(), (theirs / "notes").cap()}


def test_one_that_leads_nowhere_any_more_keeps_its_files_and_can_be_removed(a, live, theirs, link, on_grid):
    link(), live.cli("rm", "-r", str(theirs.cap()))
    assert "work/ledgers" in a.once(code=None) and a.files() == ALL
    a.shell("rm -r work/ledgers"), a.once()
    assert on_grid() == MINE


@pytest.mark.parametrize("was_synced", [False, True])
def test_a_private_directory_of_its_name_is_not_poured_into_it(a, root, theirs, was_synced):
    a.write(MINE), was_synced and (a.once(), (root / "work").remove(recursive=True))
    (root / "work").link(theirs), a.write({"work/salaries": b"private"})
    assert "--release" in a.once(code=1) and files_under(theirs) == THEIRS


def test_a_second_way_to_a_directory_is_not_entered(a, root, theirs, link):
    link(), (root / "again").link(theirs), (root / "alias").link(root / "work"), (theirs / "back").link(root)
    assert a.once().count("under another name") == 3 and a.files() == ALL
    a.write({"again/x": b"x"})
    assert "under another name" in a.once(code=1)


@pytest.mark.parametrize("moved", ["notes", "drafts"])
def test_what_is_moved_into_it_stays_on_the_grid_while_its_copy_is_refused(a, root, theirs, link, on_grid, moved):
    link(theirs.cap().read_cap()), a.write(draft := {"drafts/x": b"x"}), a.once()
    a.shell(f"mv {moved} work/ledgers"), a.once(code=4)
    assert on_grid() == ALL | draft
    a.shell(f"mv work/ledgers/{moved} ."), a.once()
    assert a.files() == on_grid() == ALL | draft and not root.trash()


@pytest.mark.usefixtures("plain_moves")
@pytest.mark.parametrize("to", ["own", "inbox/2026"])
def test_one_whose_directory_is_moved_into_the_folder_can_be_removed(a, live, root, theirs, on_grid, to):
    (theirs / "inbox").mkdir(), a.write(MINE)
    for name, target in ("past", "2026"), ("inbox", "inbox"):
        live.cli("ln", str((theirs / target).cap()), f"{a.cap}/{name}")
    a.once(), (theirs / "2026").rename(root / to), a.once(code=int(to == "own"))
    a.shell("rm -rf past"), a.once()
    assert a.files() == on_grid() == MINE | {f"{to}/old": b"old", f"{to}/older": b"older"}


@pytest.mark.parametrize("command", ["mv accounts old", "rm -r accounts", "rm -r accounts notes"])
def test_one_that_is_renamed_to_a_name_just_given_up_stays_a_link(a, root, theirs, link, command):
    link(), a.write({"accounts/x": b"x"}), a.once()
    name = "notes" if "notes" in command else "accounts"
    a.shell(f"{command} && mv work/ledgers {name}"), a.once()
    assert (root / name).cap() == theirs.cap() and files_under(theirs) == THEIRS


def test_a_second_link_to_its_parent_leaves_it_synced(a, live, theirs):
    live.cli("ln", str((theirs / "2026").cap()), f"{a.cap}/this-year"), a.once()
    live.cli("ln", str(theirs.cap()), f"{a.cap}/ledgers"), a.once()
    a.write({"this-year/old": b"mine"}), (theirs / "2026/older").put(b"theirs"), a.once()
    assert files_under(theirs)["2026/old"] == b"mine" and a.files()["this-year/older"] == b"theirs"


@pytest.mark.parametrize("was_released", [False, True])
def test_private_work_is_not_sent_to_a_shared_directory_that_has_taken_the_name(a, root, was_released):
    def replace_and_edit(content):
        (root / "work").remove(recursive=True, final=True), (root / "work").mkdir(), (root / "work").cap()
        a.write({"work/plan": content, "work/diary": content})

    a.write(MINE), a.once()
    if was_released:
        replace_and_edit(b"public"), a.once(code=1), run("sync", "--release", a / "work"), a.once()
    replace_and_edit(b"private")
    assert "--release" in a.once(code=1) and "--release" in a.once(code=1) and not (root / "work").entries()


@pytest.mark.parametrize("may_write", [False, True])
async def test_a_link_that_gets_another_strength_is_read_again(a, root, theirs, link, may_write):
    old, new = (theirs.cap().read_cap(), theirs.cap())[:: 1 if may_write else -1]
    link(old)
    async with tenfold.connect(a.home) as grid:
        remote, rules = RemoteTree(grid, [root.cap()], {}, {}), Rules()
        await remote.refresh(rules)
        await (place := grid.path(a.cap) / "work/ledgers").remove(recursive=True)
        await place.link(grid.path(new))
        remote.suspect(remote.nodes["work"].identity)
        await remote.refresh(rules)
    assert type(remote.entries["work/ledgers/2026/old"].cap) is type(new)


async def test_a_large_folder_finds_edits_in_what_was_shared_while_it_was_stopped(a, root, as_if_large):
    a.write(MINE), await a.once_in_process()
    (root / "work").cap(), (root / "work/plan").put(b"theirs")
    a.write({"new": b"new"})
    await a.once_in_process()
    assert a.files()["work/plan"] == b"theirs"


def test_what_is_moved_or_deleted_from_a_read_only_one_is_fetched_again(a, theirs, link, on_grid):
    link(theirs.cap().read_cap()), a.shell("echo mine > work/ledgers/sums"), a.once(code=4)
    a.shell("mv work/ledgers/sums . && rm -r work/ledgers/2026"), a.once()
    assert a.files() == on_grid() == ALL | {"sums": b"mine\n"}


@pytest.mark.parametrize(
    "by",
    [
        "command",
        pytest.param(
            "API",
            marks=pytest.mark.xfail(strict=True, raises=tenfold.NotFoundError, reason="only front ends make logs"),
        ),
    ],
)
def test_handing_out_a_read_cap_gives_the_directory_a_change_log(live, theirs, by):
    live.cli("cap", "read", f"{theirs.cap()}/2026") if by == "command" else (theirs / "2026").read_cap()
    with tenfold.connect_blocking(live.home) as grid:
        assert grid.open(change_log_cap((theirs / "2026").cap())).stat().size


def test_what_is_moved_over_a_name_in_a_read_only_one_stays_on_the_grid(a, theirs, link, on_grid):
    link(theirs.cap().read_cap()), a.shell("mv notes work/ledgers/sums"), a.once(code=4)
    assert on_grid() == ALL


def test_work_in_a_directory_that_a_colleague_has_made_anew_within_it_is_sent(a, theirs, link):
    link(), (theirs / "2026").remove(recursive=True), (theirs / "2026").mkdir()
    a.write({"work/ledgers/2026/new": b"new"}), a.once()
    assert files_under(theirs)["2026/new"] == b"new"
