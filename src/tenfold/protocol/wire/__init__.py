"""Everything that crosses a connection."""
