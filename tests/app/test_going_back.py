"""Going back to a time from which not everything is kept."""

import pytest
from playwright.sync_api import expect

from tests.app.member import PATIENCE_S
from tests.app.test_true_words import a_moment, put
from tests.live_grid import tenfold, wait_for
from tests.operations.test_restoring_after_theft import PAPERS, household  # noqa: F401


def test_going_back_says_so_if_nothing_can_be_put_back(ann):
    put(ann, {"team/plan": b"old"})
    then = a_moment()
    put(ann, {"team/plan": b"new"}), ann.cli("rm", "-r", "--final", "home:team")
    address = f"{ann.address}rewind?at=home:&when={then}"
    wait_for(lambda: "have not been sent" not in ann.page.goto(address).text(), PATIENCE_S)  # Her folder catches up.
    ann.sees("Nothing can be put back to that time")
    expect(ann.page.get_by_role("button", name="back")).to_have_count(0)


def test_the_time_that_is_proposed_works_for_a_new_folder(ann):
    ann.cli("mkdir", "home:new"), a_moment(), put(ann, {"new/plan": b"plan"})
    ann.page.goto(f"{ann.address}rewind?at=home:new")
    ann.click("Show what would change"), expect(ann.page.locator(".list")).to_be_visible()


def test_going_back_offers_the_nearest_times_from_which_all_is_kept(ann):
    put(ann, {"log": b"one"}), a_moment(), ann.cli("append", "home:log", "-", stdin=b" two"), a_moment()
    then = a_moment()
    ann.cli("append", "home:log", "-", stdin=b" three")
    if len(ann.cli("history", "home:log").text.splitlines()) > 3:
        pytest.skip("an hour ended between the appends, so both are kept")
    ann.page.goto(f"{ann.address}rewind?at=home:&when={then}")
    ann.sees("Not everything is kept from that very time")
    ann.page.locator(".card.warn a.button").first.click()
    ann.click("Put it back"), ann.sees("have been put back.")
    assert ann.cli("get", "home:log").stdout == b"one"


def test_the_app_warns_of_a_jump_in_what_is_held_and_brings_a_deleted_home_back(household, computer):  # noqa: F811
    _, zoe, _, laptop = household
    then = a_moment()
    tenfold("rm", "-r", "--final", "home:papers", "--home", laptop)
    tenfold("rm", zoe("cap", "write", "home:").text, "--home", laptop)
    app = computer("desktop", zoe("recovery-code").text)
    app.page.goto(app.address)
    app.sees("has been replaced or deleted since yesterday"), app.click("go back in time")
    app.page.get_by_label("Time").fill(then.removesuffix(":00"))
    app.click("Show what would change", "Put it back"), app.sees("have been put back.")
    assert {path: zoe("get", f"home:{path}").text for path in PAPERS} == PAPERS
