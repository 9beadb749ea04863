"""The rules for which servers hold a file, and whose word counts."""
