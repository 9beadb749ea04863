"""Carrying out a plan's steps, on both sides."""
