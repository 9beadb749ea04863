"""The planner alone: random histories of several devices, and what it chooses where more than one end would be safe."""

import random
from contextlib import suppress
from functools import partial

import pytest

from tenfold.client.directory.entry import Kind
from tenfold.frontends.sync.planning.planner import Do, has_changed, plan
from tenfold.frontends.sync.trees import is_within, parent_of
from tests.sync import model

EARLIER_FINDS = (630, 150), (1540, 150), (10774, 350), (11688, 350), (23137, 550), (30438, 550)


@pytest.mark.parametrize("first", range(0, 400, 100))
def test_devices_that_crash_and_go_offline_converge_and_no_content_vanishes(first):
    done = set()
    for seed in range(first, first + 100):
        done |= {word for line in model.run(seed, 400).story for word in line.split()}
    unmodelled = Do.MERGE, Do.TIME_LOCAL, Do.TIME_REMOTE, Do.ASK, Do.EVICT, Do.LEAVE_LINK
    assert done >= {do.name for do in Do if do not in unmodelled} | {"dying", "refused"}


@pytest.mark.parametrize(("seed", "events"), EARLIER_FINDS)
def test_histories_with_a_crash_at_a_bad_moment(seed, events):
    assert any("dying" in line for line in model.run(seed, events).story)


def is_edited(step):
    return step.local and has_changed(step.local, step.synced and step.synced.local)


@pytest.mark.parametrize(
    "wrong",
    [
        lambda step: step._replace(do=Do.SEND) if step.do is Do.FETCH and is_edited(step) else step,
        lambda step: step._replace(do=Do.REMOVE_LOCAL) if step.do is Do.ADD_REMOTE and step.synced else step,
    ],
    ids=["the last to save wins", "a deletion beats an edit"],
)
def test_the_histories_catch_a_planner_that_loses_content(wrong):
    with pytest.raises(AssertionError, match="content has vanished"):
        for seed in range(200):
            model.run(seed, 400, lambda *trees: list(map(wrong, plan(*trees))))


class Pair:
    """Two devices that have synced these paths. One that ends in a slash is a directory."""

    def __init__(self, *paths, on_fat=False):
        self.world = model.World(2, partial(plan, is_another=lambda was, now: False) if on_fat else plan)
        self.a, self.b = self.world.devices
        for path in paths:
            kind = Kind.DIRECTORY if path.endswith("/") else Kind.FILE
            self.a.add(path.rstrip("/"), self.a.new(kind, b"" if path.endswith("/") else path.encode()))
        self.settle()

    def settle(self):
        """Returns the files that both end with."""
        self.world.story.clear()
        self.world.settle(self.world.devices, random.Random(0))
        self.world.check()
        return {path: content for path, (kind, content) in self.a.picture().items() if kind is Kind.FILE}

    @property
    def done(self):
        return sorted({line.split()[2] for line in self.world.story} - {"RECORD", "FORGET"})


def test_a_directory_that_is_moved_is_moved_everywhere_and_keeps_an_edit_made_meanwhile():
    pair = Pair("d/", "d/x", "d/y")
    pair.a.add("new", pair.a.new(Kind.DIRECTORY))
    pair.a.move("d", "new/e")
    pair.b.write(pair.b.all()["d/x"], b"edited")
    assert pair.settle() == {"new/e/x": b"edited", "new/e/y": b"d/y"}
    assert pair.done == ["ADD_LOCAL", "ADD_REMOTE", "FETCH", "MOVE_LOCAL", "MOVE_REMOTE", "SEND"]


def test_a_file_is_moved_out_of_a_directory_that_the_other_side_renames():
    pair = Pair("d/", "d/x", "d/y")
    pair.a.move("d", "e")
    pair.b.move("d/x", "x")
    assert pair.settle() == {"x": b"d/x", "e/y": b"d/y"}
    assert pair.done == ["MOVE_LOCAL", "MOVE_REMOTE"]


def test_two_directories_that_are_moved_into_each_other_both_survive():
    pair = Pair("p/", "p/x", "q/", "q/y")
    pair.a.move("p", "q/p")
    pair.b.move("q", "p/q")
    assert set(pair.settle().values()) == {b"p/x", b"q/y"}


def test_of_a_deleted_directory_only_what_was_edited_stays():
    pair = Pair("keep", "d/", "d/x", "d/y")
    pair.a.take("d")
    pair.b.write(pair.b.all()["d/x"], b"edited")
    assert pair.settle() == {"keep": b"keep", "d/x": b"edited"}


def test_an_emptied_folder_deletes_nothing_even_with_a_hidden_or_a_new_file_in_it():
    pair = Pair("x", "d/", "d/y", ".hidden")
    pair.a.take("x"), pair.a.take("d")
    pair.a.add("new", pair.a.new(Kind.FILE, b"new"))
    assert pair.settle().keys() == {"x", "d/y", ".hidden", "new"}


TREE = "top", "d/", "d/own", "d/s/", "d/s/x", "d/s/y", "d/s/e/", "d/s/e/z"


def stumble(device, rng):
    for _ in range(rng.randrange(25)):
        if device.steps or device.look(rng):
            device.dying = rng.random() < 0.4
            device.step(rng)


def test_a_device_that_skips_a_directory_while_others_work_loses_nothing_and_gets_it_all_back():
    evicted = 0
    for seed in range(400):
        rng, pair = random.Random(seed), Pair(*TREE)
        pair.world.written |= {path.encode() for path in TREE if not path.endswith("/")}
        for _ in range(6):
            pair.a.facts = partial(dict, skipped=rng.choice([[], ["d/s"], ["d/s"], ["d"]]))
            with suppress(model.Refused):
                rng.choice([pair.a, pair.b]).use(rng)
            stumble(pair.a, rng), stumble(pair.b, rng)
        evicted += any("EVICT" in line for line in pair.world.story)
        pair.a.facts = dict
        pair.settle()
    assert evicted > 200


@pytest.mark.parametrize("knows_links", [True, False])
def test_however_a_link_is_moved_or_removed_between_kills_what_it_leads_to_stays_whole(knows_links):
    def is_whole(seed):
        rng, pair = random.Random(seed), Pair(*TREE)
        (theirs := model.Disk(pair.world)).top = pair.world.grid.all()["d/s"]
        before, mine = theirs.picture(), pair.a.all()["d/s"]
        if knows_links:
            pair.a.facts = lambda: {"links": [at for at, thing in pair.a.seen.items() if thing is theirs.top]}
        for _ in range(4):
            inside = [path for path, thing in pair.a.all().items() if thing is mine]
            paths = [path for path in pair.a.all() if path and not is_within(parent_of(path), inside)]
            path, to = rng.choice(paths), f"{rng.choice(['', *paths])}/{rng.choice('ds')}".lstrip("/")
            with suppress(model.Refused):
                pair.a.take(path) if rng.random() < 0.3 or is_within(to, inside) else pair.a.move(path, to)
                model.need(rng.random() < 0.4)
                pair.a.add(path, pair.a.new(rng.choice([Kind.FILE, Kind.DIRECTORY])))
            stumble(pair.a, rng)
            if mine not in pair.a.all().values():
                break
        pair.settle()
        return theirs.picture() == before

    assert ([seed for seed in range(300) if not is_whole(seed)] == []) == knows_links


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a name that is taken has files moved one by one")
def test_no_spare_name_stays_if_a_colleague_takes_the_new_name_and_adds_to_the_old_directory():
    pair = Pair("d1/", "d1/f", "d2/", "d2/g")
    pair.b.add("d3", pair.b.new(Kind.DIRECTORY)), pair.b.add("d1/new", pair.b.new(Kind.FILE, b"new"))
    pair.world.settle([pair.b], random.Random(0))
    pair.a.move("d1", "d3"), pair.a.move("d2", "d1")
    assert not [path for path in pair.settle() if "being renamed" in path]
