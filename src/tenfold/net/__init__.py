"""Getting a request to a server and its reply back, with no handshake first. docs/design.md explains it.

From the top: a `link` is a caller's view of one server. It uses one session at a time, whose ends are a `call` and an
`answer`. They cut messages into `pieces`, sealed as `packets`, which travel by `udp` or `tcp` as the `uplink` allows.
"""
