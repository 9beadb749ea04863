"""Turns an overview into HTML. The template escapes every value, and the page has no scripts."""

from collections.abc import Iterator
from datetime import datetime

import jinja2

from tenfold.admin.groups import counted
from tenfold.admin.overview import Overview
from tenfold.config.units import show_size
from tenfold.format.chunks import NEEDED_SHARES, TOTAL_SHARES
from tenfold.protocol.file.reading import WRITE_QUORUM

REFRESH_S = 5

_templates = jinja2.Environment(
    loader=jinja2.PackageLoader(__package__, "."), autoescape=True, undefined=jinja2.StrictUndefined, trim_blocks=True
)
_templates.filters |= {
    "size": show_size,
    "number": "{:,}".format,
    "percent_of": lambda part, whole: min(100.0, 100 * part / whole) if whole else 0.0,
}


def render(overview: Overview, taken: datetime) -> str:
    tone, headline = verdict(overview)
    return _templates.get_template("page.html").render(
        grid=overview,
        taken=taken,
        tone=tone,
        headline=headline,
        advice=overview.losses.advice,
        share_tones=[_share_tone(shares) for shares in range(TOTAL_SHARES + 1)],
        servers=sorted(overview.servers, key=lambda server: server.state == "up" and not server.charges),
        refresh_s=REFRESH_S,
    )


_TROUBLES = {
    "disk failing": "a failing disk",
    "unreachable": "a closed port",
    "lacks history": "earlier versions that cannot be fetched",
}


def verdict(overview: Overview) -> tuple[str, str]:
    """The worst news in one sentence, and its tone."""
    files = overview.files_by_shares
    down = len(overview.servers) - overview.servers_up
    leaving = any(server.state == "leaving" for server in overview.servers)
    if not overview.servers_up:
        return "bad", "No server answers"
    if headline := overview.losses.headline:
        return "bad", headline
    # The count of shares leaves out those on former holders. With all servers up, repair knows whether any are lost.
    if (lost := sum(files[:NEEDED_SHARES])) and (down or overview.unrecoverable_files or not leaving):
        return "bad", f"{counted(lost, 'file')} cannot be read until servers return"
    if overview.servers_up < WRITE_QUORUM:
        unread = "; files cannot be read either" if overview.unreadable_groups else ""
        return "bad", f"Saves need {WRITE_QUORUM} servers or more, and {overview.servers_up} can be reached{unread}"
    if overview.blocked_groups:
        return "bad", f"Files in {counted(overview.blocked_groups, 'group')} wait for servers that are down"
    if groups := overview.unreadable_groups or overview.unsavable_groups:
        verb = "read" if overview.unreadable_groups else "saved"
        return "bad", f"Files in {counted(groups, 'group')} cannot be {verb}; 'tenfold doctor' says why"
    if undecided := overview.undecided_files:
        return "bad", f"{counted(undecided, 'file')} cannot be read after failed saves; 'tenfold doctor' says more"
    if overview.rival_rosters:
        return "bad", "Rosters from two copies of the cooperative's folder are in use; 'tenfold doctor' says more"
    full = overview.servers_full
    if overview.servers_up - full < WRITE_QUORUM:
        return "bad", f"No new files fit, with {counted(full, 'server')} full"
    if overview.full_groups:
        return (
            "bad",
            f"No new files fit in {counted(overview.full_groups, 'group')}, with {counted(full, 'server')} full",
        )
    if weak := sum(files[:WRITE_QUORUM]):
        return "weak", f"{counted(weak, 'file')} with fewer than {WRITE_QUORUM} shares"
    if too_old := [server.name for server in overview.servers if server.too_old]:
        return "weak", f"The roster shuts out the release on {_some(too_old)}; have it upgraded"
    if lacking := [server.name for server in overview.servers if server.lacks_members]:
        return "weak", f"The former keeper's members are turned away by {_some(lacking)}; 'tenfold doctor' says more"
    for state, trouble in _TROUBLES.items():
        if unfit := sum(server.state == state for server in overview.servers):
            return "weak", f"{counted(unfit, 'server')} with {trouble}"
    charged = [server.charges for server in overview.servers if server.charges]
    if failing := sum(bool(charges.failed_for) for charges in charged):
        return "weak", f"{counted(failing, 'server')} failed audits"
    if full:
        return "short", f"{counted(full, 'server')} full"
    unreliable = f"{counted(len(charged), 'server')} often away or late" if charged else ""
    if down:
        return "short", f"{counted(down, 'server')} down{unreliable and f'; {unreliable}'}"
    if charged:
        return "short", unreliable
    if short := sum(files[:TOTAL_SHARES]):
        return "short", f"{counted(short, 'file')} short of a share"
    if busy := sum(server.state in ("catching up", "disk stalled") for server in overview.servers):
        return "short", f"{counted(busy, 'server')} not ready"
    if wrong := [server.name for server in overview.servers if server.clock_ahead_s]:
        return "short", f"The date is wrong on {_some(wrong)}"
    return next((("short", warning) for warning in warnings(overview)), ("good", "All is well"))


def warnings(overview: Overview) -> Iterator[str]:
    """Of what harms no file yet."""
    if short := [server.name for server in overview.servers if server.short_of_traffic]:
        yield f"Traffic will run out on {_some(short)}; have the monthly limit raised"
    if lacking := [server.name for server in overview.servers if server.lacks_quotas]:
        yield f"The newest quotas have yet to reach {_some(lacking)}; if that lasts, publish the cooperative's roster"


def _some(names: list[str]) -> str:
    return f"{names[0]} and {len(names) - 1:,} more" if names[1:] else names[0]


def _share_tone(shares: int) -> str:
    if shares < NEEDED_SHARES:
        return "bad"
    return "weak" if shares < WRITE_QUORUM else "short" if shares < TOTAL_SHARES else "good"
