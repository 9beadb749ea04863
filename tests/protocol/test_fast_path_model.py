"""Why a session's first save claims."""

from model.fast_path import ambiguity


def test_skipping_the_claim_is_safe_among_honest_servers_but_not_with_liars():
    assert ambiguity(7, liars=0, silent=3) is None
    assert ambiguity(7, liars=1, silent=2)
    assert ambiguity(7, liars=2, silent=0) == (5, 5, 0)
