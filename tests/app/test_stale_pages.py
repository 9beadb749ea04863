"""A page may stay open for days, while its names come to mean other things."""

import pytest


@pytest.mark.parametrize(
    "clicks",
    [
        ["Files", "Delete: plans", "Move to the trash"],
        ["Files", "Share: plans", "Get the code"],
        ["Sharing", "Stop sharing: plans", "Stop sharing"],
    ],
    ids=["delete", "share", "unshare"],
)
def test_a_button_spares_another_folder_that_has_taken_the_name(ann, clicks):
    for name in ("plans", "private"):
        ann.cli("mkdir", f"home:{name}")
    ann.cli("cap", "read", "home:plans")
    for content in (b"first", b"second"):
        ann.cli("put", "-", "home:private/diary", stdin=content)
    versions = ann.cli("history", "home:private/diary").text
    ann.click(*clicks[:-1])
    ann.cli("mv", "home:plans", "home:old plans")
    ann.cli("mv", "home:private", "home:plans")
    ann.click(clicks[-1])
    assert ann.cli("history", "home:plans/diary").text == versions
    assert not ann.page.locator("#code").count()
    ann.sees("since you looked", "[role=alert]")
