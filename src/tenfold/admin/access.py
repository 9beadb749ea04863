"""How others reach a server, and what would improve that, in its volunteer's words."""

from tenfold.net import names
from tenfold.protocol.membership.roster import Roster
from tenfold.protocol.wire.status_messages import ROUTER_OFF, ROUTER_SILENT, Status


def how_reached(status: Status, roster: Roster) -> str:
    if status.introducers:
        return f"closed, so calls come by way of {named(status.introducers, roster)}"
    if status.closed or status.unreachable:
        return "closed, and no other server introduces it, so it cannot be reached"
    return f"the router forwards it, as asked by {status.router}" if is_mapped(status) else "called directly"


def improvement(status: Status, listen: str) -> str:
    """For a closed server."""
    why = "An open port would make it quicker, and spare others' bandwidth" if status.introducers else "Open its port"
    inside = status.inside or listen
    forward = f"forward port {names.split_address(status.address or listen)[1]} to {inside}, for both UDP and TCP"
    if is_mapped(status):
        how = (
            f"the router forwards it, as asked by {status.router}, but this machine's firewall or a second router is in"
            " the way. If that one is the provider's, ask them for a public address"
        )
    elif status.router == ROUTER_OFF:
        how = f"take 'router = off' out of the settings, or have the router {forward}"
    elif status.router == ROUTER_SILENT:
        how = (
            f"switch on UPnP, NAT-PMP or PCP in the router, or have it {forward}. If it does that already, look for a"
            " firewall or a second router, or ask the provider for a public address"
        )
    else:
        how = f"have the firewall and any router {forward}"
    return f"{why}: {how}"


def named(keys: tuple[bytes, ...], roster: Roster) -> str:
    return " and ".join(roster.by_key[key].name if key in roster.by_key else key[:4].hex() for key in keys)


def is_mapped(status: Status) -> bool:
    return status.router not in ("", ROUTER_OFF, ROUTER_SILENT)
