"""What to do next, and which steps wait. `planner.py` has the rules."""
