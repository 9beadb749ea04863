"""A web page that shows how the grid is."""
