"""Ways to falsify a true record, each named for the rule that must then object."""

import dataclasses

from tests.audit.contents import CORRUPT, FIRST

DOCTORINGS = []


def breaks(rule):
    def register(function):
        DOCTORINGS.append((rule, function))
        return function

    return register


def last(operations, file, calm):
    return next(each for each in reversed(operations) if (each.file, each.calm) == (file, calm))


def earlier_read(operations, file, names):
    """Adds a read, as late as the final one, that is not the final one."""
    operations.append(dataclasses.replace(last(operations, file, "final"), name="added", calm="", names=names))


def busiest_ledger(operations):
    return max(
        (each for each in operations if each.calm == "final" and "ledger" in each.file), key=lambda e: len(e.names)
    )


@breaks("lost")
def drop_a_confirmed_record(operations):
    last(operations, "ledger-0", "final").names.remove(last(operations, "ledger-0", "writable").name)


@breaks("lost")
def drop_a_confirmed_name(operations):
    last(operations, "folder-0", "final").names.remove(last(operations, "folder-0", "writable").name)


@breaks("lost")
def undo_a_confirmed_cell(operations):
    last(operations, "sheet-0", "final").names[0] = FIRST


@breaks("twice")
def repeat_a_record(operations):
    names = last(operations, "ledger-0", "final").names
    names.append(names[0])


@breaks("reordered")
def put_the_last_record_first(operations):
    names = busiest_ledger(operations).names
    names.insert(0, names.pop())


def volley(operations, file, cells):
    """Adds confirmed edits of one far process, all under way at once and until after the last read."""
    model = last(operations, file, "writable")
    names = [f"far-added-{turn}" for turn in range(len(cells))]
    for name, cell in zip(names, cells, strict=True):
        operations.append(dataclasses.replace(model, name=name, way="far", calm="", cell=cell, end=model.end + 1000))
    return names


@breaks("out-of-turn")
def swap_two_appends_made_together(operations):
    last(operations, "ledger-3", "final").names += reversed(volley(operations, "ledger-3", [None, None]))


@breaks("out-of-turn")
def show_an_append_without_the_one_before(operations):
    names = volley(operations, "ledger-3", [None, None])
    final = last(operations, "ledger-3", "final")
    earlier_read(operations, "ledger-3", final.names + names[1:])
    final.names += names


@breaks("out-of-turn")
def let_the_first_of_two_writes_win(operations):
    first, _, third = volley(operations, "sheet-2", [1, 1, 2])
    last(operations, "sheet-2", "final").names[1:3] = first, third


@breaks("taken-back")
def watch_a_version_that_does_not_stay(operations):
    for action, sequence, later_s in (("watch", 1 << 62, 0), ("read", 1 << 61, 1000)):
        earlier_read(operations, "page-0", last(operations, "page-0", "final").names)
        vars(operations[-1]).update(action=action, sequence=sequence, version=action)
        operations[-1].start += later_s


@breaks("stale")
def read_a_ledger_one_save_short(operations):
    earlier_read(operations, "ledger-0", last(operations, "ledger-0", "final").names[:-1])


@breaks("stale")
def read_the_first_page_again(operations):
    earlier_read(operations, "page-0", [FIRST])


@breaks("stale")
def read_under_an_old_number(operations):
    save = next(each for each in operations if each.action == "write" and each.version)
    operations.append(dataclasses.replace(last(operations, save.file, "final"), calm="", sequence=1, version="old"))


def firm_read(operations, file, names, later_s):
    earlier_read(operations, file, names)
    operations[-1].start += later_s
    operations[-1].end = operations[-1].start + 0.1


def unknown_write(operations, file, name):
    operations.append(dataclasses.replace(last(operations, file, "writable"), name=name, calm="", outcome="unknown"))


@breaks("fleeting")
def read_a_record_that_is_dropped(operations):
    unknown_write(operations, "ledger-0", "dropped")
    firm_read(operations, "ledger-0", [*last(operations, "ledger-0", "final").names, "dropped"], 0)


@breaks("fleeting")
def read_a_page_whose_save_then_fails(operations):
    unknown_write(operations, "page-0", "failed")
    vars(operations[-1]).update(outcome="unavailable", end=operations[-1].end + 1000)
    firm_read(operations, "page-0", ["failed"], 0)


def show_and_hide(operations, file):
    """An edit of unknown outcome may be shown or not, but not first one and then the other."""
    names = last(operations, file, "final").names
    unknown_write(operations, file, "shown")
    firm_read(operations, file, ["shown"] if "page" in file else [*names, "shown"], 100)
    firm_read(operations, file, names, 200)


@breaks("less")
def show_a_record_and_hide_it(operations):
    show_and_hide(operations, "ledger-0")


@breaks("less")
def show_a_name_and_hide_it(operations):
    show_and_hide(operations, "folder-0")


@breaks("less")
def show_a_page_and_hide_it(operations):
    show_and_hide(operations, "page-0")


@breaks("invented")
def read_a_mixture(operations):
    earlier_read(operations, "page-0", [CORRUPT])


@breaks("invented")
def read_one_cell_in_place_of_another(operations):
    names = last(operations, "sheet-0", "final").names
    names[1] = names[0]


@breaks("invented")
def read_a_record_before_it_was_sent(operations):
    earlier_read(operations, "ledger-0", last(operations, "ledger-0", "final").names)
    operations[-1].start = operations[-1].end = 0


@breaks("applied")
def call_a_kept_edit_unavailable(operations):
    last(operations, "ledger-0", "writable").outcome = "unavailable"


@breaks("taken-back")
def follow_a_record_that_does_not_stay(operations):
    earlier_read(operations, "ledger-0", ["other"])
    operations[-1].action = "follow"


@breaks("lowered")
def lower_a_server(operations):
    seen = last(operations, "page-0", "whole")
    health = {**seen.health, "servers": [{**server, "sequence": 0} for server in seen.health["servers"]]}
    operations.append(dataclasses.replace(seen, calm="", start=seen.end + 1, end=seen.end + 2, health=health))


@breaks("two-contents")
def give_a_version_two_numbers(operations):
    last(operations, "page-0", "whole").health["servers"][0]["sequence"] += 1


@breaks("two-contents")
def give_a_version_two_contents(operations):
    for names in ([FIRST], last(operations, "page-0", "final").names):
        earlier_read(operations, "page-0", names)
        operations[-1].version, operations[-1].sequence = "one", 1 << 62


@breaks("not-restored")
def leave_a_share_missing(operations):
    del last(operations, "page-0", "restored").health["servers"][9:]


@breaks("miscounted")
def count_two_shares_on_one_server(operations):
    for server in last(operations, "page-0", "whole").health["servers"]:
        server["id"] = "one"


@breaks("forgotten")
def drop_the_first_page_from_history(operations):
    listing = last(operations, "page-0", "recalled")
    listing.versions = [listed for listed in listing.versions if listed[1] != [FIRST]]


@breaks("forgotten")
def drop_a_confirmed_page_from_history(operations):
    listing, save = last(operations, "page-0", "recalled"), last(operations, "page-0", "writable")
    listing.versions = [listed for listed in listing.versions if listed[1] != [save.name]]


@breaks("forgotten")
def leave_a_version_unreadable(operations):
    last(operations, "sheet-0", "recalled").outcome = "unavailable"


@breaks("false-past")
def garble_an_earlier_page(operations):
    last(operations, "page-0", "recalled").versions.append(["other", [CORRUPT]])


@breaks("false-past")
def list_a_ledger_that_never_was(operations):
    last(operations, "ledger-0", "recalled").versions.append(["other", last(operations, "ledger-0", "final").names * 2])


@breaks("false-past")
def give_an_earlier_version_the_last_content(operations):
    versions = last(operations, "page-0", "recalled").versions
    versions.append([versions[-1][0], versions[0][1]])


@breaks("false-past")
def list_a_later_page_as_older(operations):
    save = last(operations, "page-0", "writable")
    operations.append(dataclasses.replace(save, name="later", calm="", start=save.end + 1000, end=save.end + 1001))
    last(operations, "page-0", "recalled").versions.insert(1, ["other", ["later"]])


@breaks("stuck")
def fail_the_last_save(operations):
    last(operations, "page-0", "writable").outcome = "unknown"


@breaks("ending")
def leak_a_cap(operations):
    last(operations, "page-0", "writable").note = "cannot save tf1fw-aaaa"


@breaks("idle")
def leave_the_mount_out(operations):
    operations[:] = [each for each in operations if each.way != "mount"]
