"""Who pays for each request. Strangers make them all, so each is charged before any server is asked.

| Account | Counts | Ends |
|---|---|---|
| A link's content | The files' own bytes, up to what its member allows | With the link |
| A link's traffic | All that is moved for it, lookups too, so that tiny requests come to an end | With the link |
| A member's, and the gateway's | The same, for all their links | At midnight UTC |
| Unknown tickets, and each caller's part of that | Lookups that find no link. They share 1% of the day | Each hour |
"""

import sys
from typing import NamedTuple

from tenfold.format.crypto import tagged_hash
from tenfold.format.weblink import Record
from tenfold.frontends.gateway.ledger import Account

LOOKUP_BYTES = 32_000
"""For asking a file's holders for its version."""
_DAY_S, _HOUR_S = 86_400, 3600
_DOWNLOAD_S = 7 * _DAY_S
_SPARE_BYTES = 100 * 10**6
_CALLERS = 16
"""So many callers must all guess at tickets, to keep new links from opening."""
_LOADS_AN_HOUR = 100

Charges = list[tuple[Account, int]]


class Allowances(NamedTuple):
    daily_bytes: int
    member_bytes: int

    def content(self, ticket: bytes, record: Record) -> Account:
        return Account(f"content {name_of(ticket)}", record.most_bytes, record.expires_s + _DAY_S, _LINK_SPENT)

    def traffic(self, ticket: bytes, record: Record, owner: bytes, now_s: int) -> list[Account]:
        most_bytes = 2 * record.most_bytes + 4 * LOOKUP_BYTES * len(record.indexes) + _SPARE_BYTES
        day = now_s // _DAY_S
        return [
            Account(traffic_name(ticket), most_bytes, record.expires_s + _DAY_S, _LINK_SPENT),
            Account(f"member {owner.hex()} {day}", self.member_bytes, (day + 2) * _DAY_S, _MEMBER_SPENT),
            self._day(day),
        ]

    def download(self, ticket: bytes, name: bytes, now_s: int) -> Account:
        """It only counts. See `downloads.py`."""
        return Account(f"download {name_of(ticket + name)}", sys.maxsize, now_s + _DOWNLOAD_S, "")

    def first_lookup(self, ticket: bytes, caller: str | None, now_s: int) -> list[Account]:
        """Without a caller, the ticket has led to a link before."""
        hour = now_s // _HOUR_S
        until_s, most_bytes = (hour + 2) * _HOUR_S, max(self.daily_bytes // 2400, _CALLERS * 4 * LOOKUP_BYTES)
        if caller is None:
            own = [Account(f"loads {name_of(ticket)} {hour}", _LOADS_AN_HOUR * LOOKUP_BYTES, until_s, _GUESSES)]
        else:
            own = [
                Account(f"unknown {hour}", most_bytes, until_s, _GUESSES),
                Account(f"caller {name_of(caller.encode())} {hour}", most_bytes // _CALLERS, until_s, _GUESSES),
            ]
        return [*own, self._day(now_s // _DAY_S)]

    def _day(self, day: int) -> Account:
        return Account(f"day {day}", self.daily_bytes, (day + 2) * _DAY_S, _DAY_SPENT)


def name_of(secret: bytes) -> str:
    return tagged_hash("gateway-account", secret)[:16].hex()


def traffic_name(ticket: bytes) -> str:
    return f"traffic {name_of(ticket)}"


_LINK_SPENT = "This link has too little left of the downloads that its sender allowed. Ask them for a new one."
_MEMBER_SPENT = "This is more than the sender's links may still download today. Try again tomorrow, or tell them."
_DAY_SPENT = "This is more than the gateway may still send today. Try again tomorrow, or tell the sender."
_GUESSES = "The gateway has been shown too many links that do not open. Try again in an hour."
