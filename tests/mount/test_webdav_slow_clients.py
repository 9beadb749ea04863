"""A client that reads slowly but steadily gets the whole answer."""

import socket
import threading
import time

from tenfold.frontends.webdav import listener

PART, PARTS = bytes(1 << 20), 24


def test_a_client_whose_system_takes_nothing_for_longer_than_an_idle_one_is_kept(monkeypatch):
    def application(environ, start_response):
        monkeypatch.setattr(listener, "_IDLE_S", 0.1)
        start_response("200 OK", [("Content-Length", str(PARTS * len(PART)))])
        return [PART] * PARTS

    server = listener.Listener(("127.0.0.1", 0), application, None)
    server.prepare()
    threading.Thread(target=server.serve, daemon=True).start()
    try:
        with socket.create_connection(server.bind_addr) as client:
            client.sendall(b"GET / HTTP/1.0\r\n\r\n")
            got = b"".join(time.sleep(0.02) or client.recv(1000) for _ in range(50))
            got += client.makefile("rb").read()
        assert len(got.partition(b"\r\n\r\n")[2]) == PARTS * len(PART)
    finally:
        server.stop()
