"""What a keeper or a volunteer sees of the grid."""
