"""Giving a file further names. `register.py` counts them.

`linking.py` makes a link. `removed_links.py` and `link_copies.py` keep the content of one that is in a trash,
and `returning.py` makes that a real name again.
`stale_names.py` and `recounting.py` put the counts right.
"""
