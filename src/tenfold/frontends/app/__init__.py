"""The members' app: a device's synced folders in one process, and pages on loopback for all that a member does."""
