"""A server's part in replacing the keeper."""
