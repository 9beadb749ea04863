"""A local folder and a directory of the grid, kept the same. `planning/` has the rules, and `engine.py` the loop."""
