"""A model of the membership protocol. It shares no code with the product; `python -m model --help` runs it."""
