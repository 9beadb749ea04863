"""Converting the data folders of earlier releases, once, as they are opened. Only `recovery.py` calls this."""
