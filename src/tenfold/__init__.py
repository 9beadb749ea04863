"""Tenfold: encrypted, erasure-coded storage for files that keep changing."""
