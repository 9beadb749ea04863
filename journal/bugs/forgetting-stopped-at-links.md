# `--forget-moved` stopped at links that `cap` follows

A known issue. `cap` was refused for a linked directory's history, and the command that it advised changed nothing.

**Fix.** It follows links, and behind one erases only what the member owns. A colleague's history goes only if the link itself is named.

**Tests.** `versions/test_former_keys.py::test_forgetting_what_was_moved_lifts_the_refusal_for_a_link_too`, and the next.
