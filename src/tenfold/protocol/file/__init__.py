"""The rules for one file: what a server keeps, and what a device trusts."""
