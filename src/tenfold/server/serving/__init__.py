"""Answering requests about files."""
