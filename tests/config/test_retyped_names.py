"""A table of members comes back from a spreadsheet that has corrected its typography."""

import pytest

from tenfold.config.members import Member, Members

BO = Member("Bo O'Neil-Ren\u00e9 <bo@example.org>", bytes(32), 1)


@pytest.mark.parametrize("name", ["Bo O\u2019Neil-Ren\u00e9", "Bo O'Neil\u2013Ren\u00e9", "Bo O'Neil-Rene\u0301"])
def test_a_retyped_name_is_the_same_member_unless_its_mail_differs(name):
    assert Members([BO]).of_rows([f"{name} <bo@example.org>", f"{name} <other@example.org>"]) == [BO, None]
