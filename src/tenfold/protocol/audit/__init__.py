"""How fellow holders judge each other. It is only for people to read: no quorum or placement depends on it."""
