"""A grid on one machine: a cooperative, one member, and a process for each server."""
