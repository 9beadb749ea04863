"""Making, opening and revoking a link in the app."""

import segno

from tests.app.member import Member, invite


def test_a_member_sends_a_file_and_takes_the_link_back(grid, visitor, tmp_path):
    ann = Member(tmp_path / "ann", visitor.context.browser)
    ann.cli("join", invite(grid))
    ann.cli("put", "-", "home:<b>notes.txt", stdin=b"minutes")
    try:
        ann.start()
        ann.click("Files", "Send: <b>notes.txt", "Get the link")
        address, picture = ann.page.get_by_label("Link", exact=True).input_value(), ann.page.get_by_role("img")
        assert picture.get_attribute("src") == segno.make_qr(address, error="m").svg_data_uri(scale=5, light="white")
        assert picture.evaluate("image => image.decode().then(() => image.naturalWidth)")
        assert visitor.open(address) == "" and visitor.page.locator("pre").text_content() == "minutes"
        ann.click("Sharing", "Links that you have sent", "Take back: <b>notes.txt", "Take it back")
        ann.sees("You have no links.")
    finally:
        ann.stop()
    assert "taken this link back" in visitor.open(address)
    assert "tf1ln" not in " ".join([ann.log, *ann.addresses]) and not ann.script_errors
