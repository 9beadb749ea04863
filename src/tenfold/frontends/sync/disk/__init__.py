"""The folder's side: scanning, watching and changing local files."""
