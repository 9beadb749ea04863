"""The directory that joining makes."""

from tests.operations.test_cooperative import Member


def test_a_new_member_can_use_home_at_once_and_it_then_passes_for_no_new_directory(shared_grid):
    member = Member(shared_grid, "newcomer")
    member("mkdir", "home:papers")
    assert member("ls").text == "papers"
    member("alias", "create", "home", code=2)


def test_a_script_that_makes_home_itself_works_once(shared_grid):
    member = Member(shared_grid, "scripted")
    member("alias", "create", "home")
    member("alias", "create", "home", code=2)
