"""Tasks, waiting and threads, for every other part."""
