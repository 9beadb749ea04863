"""What is not synced, and how it stays so when lists and names change."""
