"""How fellow holders find out where their files differ, for joining, repair and hand-over alike.

Every server has a short summary of each file in memory. Nothing here reads the disk or waits for it.

- `feed.py` tells the others what has changed since it last told them. That finds a missed save within seconds.
- `comparison.py` compares everything by digests. It needs no memory of earlier talks, and takes no server's word for
  another, so it is the way to start, and the check against liars and old disks.
- `table.py` answers its questions.
"""
