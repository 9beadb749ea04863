"""What a directory's file holds, and what it means. `table.py` reads and edits the file through these.

`pages.py` and `btree.py` keep a sorted map in the file. `rows.py` reads it as names. A row that is being changed counts
as `rules.py` says, once `asking.py` has asked the file that decides. `looks.py` lets reads share a question.
"""
