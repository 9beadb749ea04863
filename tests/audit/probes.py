"""Shows with plain sockets that each fault of network.py does what it says. test_audit.py runs it, as root."""

import contextlib
import os
import socket
import socketserver
import threading
import time

from tests.audit import network
from tests.audit.network import DEVICES, FAR_GROUP

PORTS = {0: 7000, 1: 7001}
TCP, UDP = socket.SOCK_STREAM, socket.SOCK_DGRAM
_arrived = set()


class _Stream(socketserver.BaseRequestHandler):
    def handle(self):
        with contextlib.suppress(ConnectionError):
            while data := self.request.recv(1 << 16):
                _arrived.add(data)
                self.request.sendall(data)


class _Datagram(socketserver.BaseRequestHandler):
    def handle(self):
        data, port = self.request
        _arrived.add(data)
        port.sendto(data, self.client_address)


def dial(group, server, kind):
    own = os.getegid()
    os.setegid(group)
    line = socket.socket(socket.AF_INET, kind)
    os.setegid(own)
    line.connect(("127.0.0.1", PORTS[server]))
    return line


def echo(line, wait_s=30):
    """Whether a message arrived, and whether it came back."""
    line.settimeout(wait_s)
    line.send(message := os.urandom(16))
    try:
        answered = line.recv(16) == message
    except TimeoutError:
        answered = False
    return message in _arrived, answered


def expect(line, wanted):
    assert echo(line, 30 if wanted[1] else 0.5) == wanted


def cuts(kind):
    through, unanswered, lost = (True, True), (True, False), (False, False)
    for how, backwards in (("both", lost), ("packets", unanswered), ("calls", through)):
        forward, back = dial(network.group_of(0), 1, kind), dial(network.group_of(1), 0, kind)
        near, far, other = dial(os.getgid(), 1, kind), dial(FAR_GROUP, 1, kind), dial(FAR_GROUP, 0, kind)
        for line in (forward, back, near, far):
            expect(line, through)
        network.cut(PORTS, [0, DEVICES], [1], how)
        for line, wanted in ((forward, lost), (near, lost), (far, lost), (back, backwards), (other, through)):
            expect(line, wanted)
        network.heal()
        expect(dial(network.group_of(0), 1, kind), through)


def distance_and_meter(kind):
    line, started = dial(FAR_GROUP, 0, kind), time.monotonic()
    expect(line, (True, True))
    assert time.monotonic() - started >= 0.02
    line, mine, others = dial(network.group_of(0), 1, kind), network.meter(0), network.meter(1)
    for _ in range(100):
        expect(line, (True, True))
    assert mine() >= 1600 and not others()


def echoes_of_200(**faults):
    network.disorder(PORTS, [1], **faults)
    line, heard = dial(os.getgid(), 1, UDP), []
    line.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
    for number in range(200):
        line.send(bytes([number]))
    line.settimeout(1)
    with contextlib.suppress(TimeoutError):
        while True:
            heard += line.recv(1)
    for spared in (dial(os.getgid(), 0, UDP), dial(os.getgid(), 1, TCP)):
        expect(spared, (True, True))
    network.end_disorder()
    return heard


def main():
    network.enter()
    socketserver.ThreadingTCPServer.daemon_threads = True
    for port in PORTS.values():
        for kind, handler in ((socketserver.ThreadingTCPServer, _Stream), (socketserver.UDPServer, _Datagram)):
            threading.Thread(target=kind(("127.0.0.1", port), handler).serve_forever, daemon=True).start()
    with network.far_links():
        for kind in (TCP, UDP):
            cuts(kind)
            distance_and_meter(kind)
        assert echoes_of_200() == list(range(200))
        assert not echoes_of_200(lost=100)
        assert 0 < len(echoes_of_200(lost=20)) < 190
        assert len(heard := echoes_of_200(doubled=20)) > len(set(heard))
        assert sorted(heard := echoes_of_200(late=20)) == sorted(set(heard)) != heard


if __name__ == "__main__":
    main()
