"""Cuts and bad lines between servers that all listen on loopback, in a network namespace of the audit's own.

Each server runs under a group id of its own, which marks the flows that it begins, over TCP or UDP. So do far devices.
Every rule acts on packets as they arrive, so the sender notices nothing.
"""

import contextlib
import json
import os
import subprocess
import sys
from pathlib import Path

DEVICES = "devices"
FAR_GROUP = 49_999
VOLUNTEER_GROUP = 49_998
"""It stands for a command on a server's own machine."""
MAX_SERVERS = 200
WAYS = ("both", "packets", "calls")
"""Lose everything; only what the senders send; or only the flows that they begin, as behind a bad router."""
DELAYED = 1
"""The mark of a packet that relay.py has sent on."""
_INSIDE = "TENFOLD_AUDIT_NAMESPACE"
# A flow is marked anew by each packet, since another process may get its UDP port. ICMP errors count as its answers.
_RULES = f"""
table ip audit {{
  set asks {{ type mark . inet_service; }}
  set answers {{ type mark . inet_service; }}
  map marks {{ typeof meta skgid : ct mark; }}
  chain out {{
    type filter hook output priority 0;
    ct direction original meta l4proto {{ tcp, udp }} meta mark != {DELAYED} ct mark set meta skgid map @marks
  }}
  chain datagrams {{ }}
  chain far {{ }}
  chain in {{
    type filter hook input priority 0;
    ct direction original ct protocol {{ tcp, udp }} ct mark . ct original proto-dst @asks drop
    ct direction reply ct protocol {{ tcp, udp }} ct mark . ct original proto-dst @answers drop
    meta l4proto udp meta mark != {DELAYED} jump datagrams
    meta l4proto {{ tcp, udp }} meta mark != {DELAYED} jump far
  }}
}}
"""


def enter():
    """Runs this command again in new network and mount namespaces, which needs root."""
    if os.environ.pop(_INSIDE, None) != str(os.getpid()):
        os.execvpe(
            "unshare", ["unshare", "--net", "--mount", *sys.orig_argv], {**os.environ, _INSIDE: str(os.getpid())}
        )
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    groups = [FAR_GROUP, VOLUNTEER_GROUP, *map(group_of, [DEVICES, *range(MAX_SERVERS)])]
    _nft(f"{_RULES}add element ip audit marks {{ {', '.join(f'{group} : {group}' for group in groups)} }}")
    for name in ("udp_timeout", "udp_timeout_stream"):  # Or a paused server's late reply would seem to begin a flow.
        Path(f"/proc/sys/net/netfilter/nf_conntrack_{name}").write_text("600")


@contextlib.contextmanager
def far_links():
    """Runs relay.py, and sends the packets of FAR_GROUP's flows through it. `disorder` needs it too."""
    command, pipes = [sys.executable, "-m", "tests.audit.relay"], dict.fromkeys(("stdin", "stdout"), subprocess.PIPE)
    with subprocess.Popen(command, **pipes) as relay:
        assert relay.stdout.readline(), "the relay did not start"
        _nft(f"add rule ip audit far ct mark {FAR_GROUP} {_copy_to('far')} drop")
        yield


def meter(index):
    """Gives a function that says how many bytes have since come back on the flows that a server begins."""

    def count():
        listing = json.loads(subprocess.check_output(["nft", "--json", "list", "counter", "ip", "audit", name]))
        return listing["nftables"][-1]["counter"]["bytes"]

    name = f"meter_{os.urandom(4).hex()}"
    _nft(
        f"add counter ip audit {name}\n"
        f"add rule ip audit in ct direction reply ct mark {group_of(index)} counter name {name}"
    )
    return count


def sent():
    """How many bytes everyone has sent so far."""
    return int(Path("/proc/net/dev").read_text().partition("lo:")[2].split()[0])


def group_of(node):
    return os.getgid() if node == DEVICES else 50_000 + node


def cut(ports, senders, receivers, how):
    pairs = [(sender, receiver) for sender in senders for receiver in receivers]
    if how == "both":
        pairs += [(receiver, sender) for sender, receiver in pairs]
    asks = [(sender, receiver) for sender, receiver in pairs if receiver != DEVICES]
    answers = [(receiver, sender) for sender, receiver in pairs if sender != DEVICES and how != "calls"]
    for name, calls in (("asks", asks), ("answers", answers)):
        if elements := [f"{group} . {ports[called]}" for caller, called in calls for group in _groups_of(caller)]:
            _nft(f"add element ip audit {name} {{ {', '.join(elements)} }}")


def close(ports, indexes):
    """For good, as behind routers. Every other one lets no punch through either, so all its calls take the detour."""
    servers = ", ".join(map(str, ports.values()))
    for number, index in enumerate(indexes):
        new, own = "add rule ip audit in ct state new ct protocol { tcp, udp }", f"{group_of(index)}, {VOLUNTEER_GROUP}"
        _nft(f"{new} ct original proto-dst {ports[index]} ct mark != {{ {own} }} drop")
        if number % 2:
            _nft(f"{new} ct original proto-src {ports[index]} ct original proto-dst != {{ {servers} }} drop")


def heal():
    """Ends the cuts."""
    _nft("flush set ip audit asks\nflush set ip audit answers")


def disorder(ports, nodes, lost=0, doubled=0, late=0):
    """Does that to these percentages of the nodes' datagrams, in and out. With all lost, UDP is blocked."""
    groups = ", ".join(str(group) for node in nodes for group in _groups_of(node))
    theirs = [f"ct mark {{ {groups} }}"]
    if called := ", ".join(str(ports[node]) for node in nodes if node != DEVICES):
        theirs.append(f"ct mark != {{ {groups} }} ct protocol udp ct original proto-dst {{ {called} }}")
    for match in theirs:
        for percent, action in ((lost, "drop"), (doubled, _copy_to("stray")), (late, f"{_copy_to('stray')} drop")):
            if percent:
                _nft(f"add rule ip audit datagrams {match} numgen random mod 100 <= {percent - 1} {action}")


def end_disorder():
    _nft("flush chain ip audit datagrams")


def _groups_of(node):
    return [group_of(node), FAR_GROUP] if node == DEVICES else [group_of(node)]


def _copy_to(device):
    """Hands a copy of the packet to relay.py. The address only selects its device."""
    return f"dup to 192.0.2.1 device {device}"


def _nft(rules):
    subprocess.run(["nft", "-f", "-"], input=rules + "\n", text=True, check=True)
