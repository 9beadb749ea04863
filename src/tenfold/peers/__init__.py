"""Asking a file's holders and fetching from them, which devices and servers do alike."""
