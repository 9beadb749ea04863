"""The grid's side: reading its tree, and hearing of changes to it."""
