"""What a folder remembers between runs, and whether that can be believed."""
