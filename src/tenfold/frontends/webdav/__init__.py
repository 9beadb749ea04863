"""A directory of the grid over WebDAV, for file managers. WsgiDAV speaks the protocol and Cheroot serves it."""
