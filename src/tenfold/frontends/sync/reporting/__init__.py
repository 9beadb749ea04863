"""What a member is told of a folder."""
