"""Bytes that wait on this device."""
