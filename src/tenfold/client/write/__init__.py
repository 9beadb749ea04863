"""Turning edits into saved versions."""
