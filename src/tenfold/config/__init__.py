"""What a device, a server and the cooperative keep on disk: keys, settings and the roster."""
