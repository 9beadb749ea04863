"""What one member, and all together, may ask of a server."""
