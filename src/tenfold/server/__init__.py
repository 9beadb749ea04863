"""A storage server: request handling, and the jobs that keep its shares current."""
