"""Sharing with named people, in a browser."""

from playwright.sync_api import expect

from tests.app.member import invite
from tests.app.test_true_words import put


def share_with(owner, folder, person, right="Change, add"):
    owner.click("Files", f"Share: {folder}")
    owner.page.get_by_label("Who is it for?").fill(person)
    owner.page.get_by_role("radio", name=right).check()
    owner.click("Share with them")


def accept(member, owner):
    member.click("Sharing")
    member.page.get_by_label("The code").fill(owner.page.get_by_label("Code").input_value())
    member.click("Add to my files")


def test_one_colleague_is_removed_and_another_carries_on(shared_grid, computer, ann):
    bo, cy = (computer(name, invite(shared_grid, name)) for name in ("Bo", "Cy"))
    put(ann, {"ledgers/2027.ods": b"by Ann", "minutes": b"agreed"})
    for colleague, name in (bo, "<b>Bo"), (cy, "Cy"):
        colleague.begin_syncing(), share_with(ann, "ledgers", name), accept(colleague, ann)
        colleague.has("ledgers/2027.ods", b"by Ann")
    (cy.top / "ledgers/2027.ods").write_bytes(b"by Cy"), bo.has("ledgers/2027.ods", b"by Cy")
    (bo.top / "ledgers/.~lock.2027.ods#").write_bytes(b"")
    ann.click("Status"), ann.sees("is open on the computer of Bo", ".open-by")
    ann.click("Files", "ledgers"), ann.sees("has it open")

    ann.click("Sharing"), expect(ann.page.locator(".people .person")).to_have_text(["<b>Bo", "Cy"])
    ann.click("Remove: Cy, ledgers")
    (bo.top / "ledgers/2027.ods").write_bytes(b"by Bo")
    ann.click("Remove"), ann.sees("Cy can read nothing new")
    expect(ann.page.locator(".people .person")).to_have_text(["<b>Bo"])
    ann.has("ledgers/2027.ods", b"by Bo"), (ann.top / "ledgers/later").write_bytes(b"secret")
    bo.has("ledgers/later", b"secret")
    ann.click("Files", "ledgers", "Versions: 2027.ods"), ann.sees("Cy ")
    cy.click("Files"), cy.sees("No longer shared with you", ".list"), cy.click("Sharing", "Trash")
    assert not (cy.top / "ledgers/later").exists()

    share_with(ann, "minutes", "<b>bo", "Only read"), ann.sees("with no new code")
    bo.click("Sharing", "Put among my files: minutes"), bo.has("minutes", b"agreed")
    ann.click("Sharing", "Only read: <b>Bo, ledgers", "Let them only read"), ann.sees("can now only read")
    bo.click("Files", "ledgers"), bo.sees("but not change them")
    ann.page.get_by_text("People and their codes").click()
    ann.click("Remove from everything: <b>Bo", "Remove from everything"), ann.sees("their code has ended")
    bo.click("Sharing"), expect(bo.page.locator("#received")).to_have_count(0)
    assert not any("tf1" in member.page.content() for member in (ann, bo, cy))


def test_a_removal_that_a_link_holds_up_says_so_and_can_be_finished(shared_grid, computer):
    put(ann := computer("ann", invite(shared_grid)), {"team/plan": b"plan"})
    bo = computer("bo", invite(shared_grid, "Bo"))
    share_with(ann, "team", "Bo"), accept(bo, ann), bo.cli("ln", "team:plan", "home:kept")
    ann.click("Sharing", "Remove: Bo, team", "Remove"), ann.sees("This is not finished")
    ann.click("Later"), ann.sees("Not finished, so they may still read it")
    ann.click("Finish: Bo, team", "Remove", "Make copies of them"), ann.sees("Bo can read nothing new")
    put(ann, {"team/plan": b"secret"})
    assert bo.cli("get", "home:kept").stdout == b"plan"
