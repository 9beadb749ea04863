"""What members' programs call."""
