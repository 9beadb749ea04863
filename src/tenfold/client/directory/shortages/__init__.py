"""Keeping names working when something is short.

`overdraft.py` is for a full quota, and `lost_disks.py` and `remnants.py` are for lost disks.
"""
