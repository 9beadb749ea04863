"""Cuts between servers that all listen on loopback, in a network namespace of the audit's own.

Each server runs under a group id of its own, which marks the connections that it opens. So do far devices.
"""

import contextlib
import json
import os
import subprocess
import sys

DEVICES = "devices"
FAR_GROUP, RELAY_PORT = 49_999, 999
MAX_SERVERS = 200
WAYS = ("both", "packets", "calls")
"""Lose everything; only what the senders send; or only the connections that they open, as behind a bad router."""
_INSIDE = "TENFOLD_AUDIT_NAMESPACE"
_RULES = """
table inet audit {
  set asks { typeof ct mark . tcp dport; }
  set answers { typeof ct mark . tcp sport; }
  map marks { typeof meta skgid : ct mark; }
  chain out {
    type filter hook output priority 0;
    ct state new ct mark set meta skgid map @marks
  }
  chain in {
    type filter hook input priority 0;
    ct direction original ct mark . tcp dport @asks drop
    ct direction reply ct mark . tcp sport @answers drop
  }
}
"""


def enter():
    """Runs this command again in new network and mount namespaces, which needs root."""
    if os.environ.pop(_INSIDE, None) != str(os.getpid()):
        os.execvpe(
            "unshare", ["unshare", "--net", "--mount", *sys.orig_argv], {**os.environ, _INSIDE: str(os.getpid())}
        )
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    marks = ", ".join(f"{group} : {group}" for group in map(group_of, [DEVICES, *range(MAX_SERVERS)]))
    _nft(f"{_RULES}add element inet audit marks {{ {marks} }}")


@contextlib.contextmanager
def far_links():
    """Sends the connections of FAR_GROUP through relay.py. Beyond it they are a device's like any other."""
    _nft(
        "add chain inet audit far { type nat hook output priority -100; }\n"
        f"add rule inet audit far meta skgid {FAR_GROUP} meta l4proto tcp redirect to :{RELAY_PORT}"
    )
    with subprocess.Popen([sys.executable, "-m", "tests.audit.relay"], stdin=subprocess.PIPE):
        yield


def meter(index):
    """Gives a function that says how many bytes have since come back on the connections that a server opens."""

    def count():
        listing = json.loads(subprocess.check_output(["nft", "--json", "list", "counter", "inet", "audit", name]))
        return listing["nftables"][-1]["counter"]["bytes"]

    name = f"meter_{os.urandom(4).hex()}"
    _nft(
        f"add counter inet audit {name}\n"
        f"add rule inet audit in ct direction reply ct mark {group_of(index)} counter name {name}"
    )
    return count


def group_of(node):
    return os.getgid() if node == DEVICES else 50_000 + node


def cut(ports, senders, receivers, how):
    pairs = [(sender, receiver) for sender in senders for receiver in receivers]
    if how == "both":
        pairs += [(receiver, sender) for sender, receiver in pairs]
    asks = [(sender, receiver) for sender, receiver in pairs if receiver != DEVICES]
    answers = [(receiver, sender) for sender, receiver in pairs if sender != DEVICES and how != "calls"]
    for name, calls in (("asks", asks), ("answers", answers)):
        if elements := ", ".join(f"{group_of(caller)} . {ports[called]}" for caller, called in calls):
            _nft(f"add element inet audit {name} {{ {elements} }}")


def heal():
    _nft("flush set inet audit asks\nflush set inet audit answers")


def _nft(rules):
    subprocess.run(["nft", "-f", "-"], input=rules + "\n", text=True, check=True)
