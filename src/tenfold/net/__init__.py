"""Getting a request to a server and its reply back, with no handshake first. docs/connections.md explains it.

From the top: a `link` is a caller's view of one server. It uses one session at a time, whose ends are a `call` and an
`answer`. A `session` cuts messages into `packets`, which travel by `udp` or `tcp` at the pace that the `uplink` sets.
"""
