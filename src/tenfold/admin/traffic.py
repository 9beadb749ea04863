"""What to tell a volunteer of their server's monthly traffic."""

from datetime import UTC, datetime

from tenfold.config.settings import NEEDED_BANDWIDTH_BYTES_S
from tenfold.config.units import show_size
from tenfold.protocol.wire.messages import Message, Refused
from tenfold.protocol.wire.status_messages import OUT_OF_TRAFFIC, Traffic

RAISE_ADVICE = "raise 'traffic' in its settings and restart it"
_MONTH_S = 30 * 86400


def is_resting(reply: Message | None) -> bool:
    return isinstance(reply, Refused) and reply.detail == OUT_OF_TRAFFIC


def described(traffic: Traffic) -> str:
    limit = f" of {show_size(traffic.limit_bytes)}" if traffic.limit_bytes else ""
    ends = datetime.fromtimestamp(traffic.renews_s, UTC).date()
    return (
        f"{show_size(traffic.used_bytes)}{limit} used in the month until {ends};"
        f" this grid needs at least {show_size(traffic.needed_bytes)} a month"
    )


def shortage(traffic: Traffic) -> str:
    """Empty unless the limit is below what cannot be slowed."""
    if not 0 < traffic.limit_bytes < traffic.needed_bytes:
        return ""
    return (
        f"small saves, small reads and upkeep alone take {show_size(traffic.needed_bytes)} a month, so the server will"
        f" have to rest; {RAISE_ADVICE}, or ask the cooperative for fewer files, by 'tenfold coop change --disk'"
    )


def narrowness(traffic: Traffic, bandwidth_bytes_s: int | None) -> str:
    """Empty unless the bandwidth is below what any grid needs, or what cannot be slowed in this one."""
    needed_bytes_s = max(NEEDED_BANDWIDTH_BYTES_S, traffic.needed_bytes // _MONTH_S)
    if not bandwidth_bytes_s or bandwidth_bytes_s >= needed_bytes_s:
        return ""
    return (
        f"a server needs at least {show_size(needed_bytes_s)}/s. Large saves wait for a lower limit, and small ones"
        " pass it; raise 'bandwidth' in its settings and restart it"
    )
