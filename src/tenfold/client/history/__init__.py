"""Earlier versions of files and trees: listing, reading, restoring and erasing them."""
