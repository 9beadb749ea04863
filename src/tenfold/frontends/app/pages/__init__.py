"""One module for each job. A GET changes nothing; for a destructive step it asks, and the answer is a POST to it."""
