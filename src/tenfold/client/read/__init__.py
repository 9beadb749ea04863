"""Finding a file's current version and reading it."""
