"""Links that open in a browser. `format/weblink.py` says what one is, and `links.py` is the member's API."""
