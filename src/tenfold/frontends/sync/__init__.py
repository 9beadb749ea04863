"""A local folder and a directory of the grid, kept the same. `planner.py` has the rules, and `engine.py` the loop."""
