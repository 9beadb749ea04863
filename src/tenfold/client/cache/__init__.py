"""What a device remembers of the files that it has used, so that it need not ask again."""
