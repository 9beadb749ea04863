"""Checking that fellow holders keep their shares and answer, and remembering those that do not."""
