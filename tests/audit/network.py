"""Cuts between servers that all listen on loopback, in a network namespace of the audit's own.

Each server runs under a group id of its own, which marks the connections that it opens.
"""

import os
import subprocess
import sys

DEVICES = "devices"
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
