"""The small web server under the status page and the metrics."""

import socket
import socketserver
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from tenfold.net.names import split_address


class WebServer(ThreadingHTTPServer):
    def __init__(self, address: str, handler: type[BaseHTTPRequestHandler]) -> None:
        self.address_family = socket.AF_INET6 if address.startswith("[") else socket.AF_INET
        super().__init__(split_address(address), handler)

    def server_bind(self) -> None:
        """Python's own asks a name server what this machine is called, and would wait for one that is off."""
        socketserver.TCPServer.server_bind(self)
