"""Asking a group's council and holders for their views. Devices and servers do it alike."""

import asyncio
import math
from collections.abc import Callable, Iterable
from functools import partial

from tenfold.client.contacts import Contacts
from tenfold.client.waiting import wait
from tenfold.errors import TenfoldError
from tenfold.format.refusal import Refusal
from tenfold.protocol import quorum
from tenfold.protocol.group_messages import Poll, Seen
from tenfold.protocol.message import Message
from tenfold.protocol.placement import Group
from tenfold.protocol.view import View
from tenfold.protocol.warrants import believe

POLL_TIMEOUT_S = 4.0

Answers = dict[bytes, Seen]


class Known:
    """The highest view of one group that has been believed here."""

    def __init__(self, contacts: Contacts, group: Group, view: View) -> None:
        self.contacts = contacts
        self.group = group
        self.view = view
        self.refreshing: asyncio.Task[None] | None = None
        self.pushed_at = -math.inf

    def believe(self, offered: View) -> None:
        if (view := believe(self.view, offered, self.group, self.contacts.book.roster)) is not self.view:
            self.rise(view)

    def rise(self, view: View) -> None:
        self.view = view

    def is_polled(self, answers: Answers) -> bool:
        return quorum.is_polled(self.view, {key: seen.informed for key, seen in answers.items()})

    async def poll(
        self,
        enough: Callable[[Answers], bool],
        *,
        push: bool = False,
        mend: bool = False,
        patience_s: float = 0.0,
        awaited: Iterable[bytes] | None = None,
    ) -> Answers:
        """Ask everyone whom the view names, as it rises. Each answer's `view` is filled in.

        Once there are enough answers, wait up to `patience_s` more for the `awaited` servers, or for all.
        With `push` they get this view first. With `mend`, those that turn out to be behind get it afterwards.
        """
        return await _Round(self, enough, push, mend, patience_s, awaited).run()


class _Round:
    def __init__(
        self,
        known: Known,
        enough: Callable[[Answers], bool],
        push: bool,
        mend: bool,
        patience_s: float,
        awaited: Iterable[bytes] | None,
    ) -> None:
        self._known = known
        self._contacts = known.contacts
        self._enough = enough
        self._push = push
        self._mend = mend
        self._patience_s = patience_s
        self._awaited = None if awaited is None else tuple(awaited)
        self._answers: Answers = {}
        self._asked: set[bytes] = set()
        self._waiting: set[bytes] = set()
        self._done = asyncio.Event()
        self._timer: asyncio.TimerHandle | None = None
        self._first = known.view

    async def run(self) -> Answers:
        self._ask(self._first.everyone)
        # Those whom the view names may all be gone, if it is old.
        self._ask(server.key for server in self._contacts.book.roster.placement.council(self._known.group))
        try:
            await wait(self._done, POLL_TIMEOUT_S)
        finally:
            self._done.set()
            if self._timer:
                self._timer.cancel()
        return self._answers

    def _request(self, push: bool) -> Poll:
        view = self._known.view
        return Poll(self._known.group, self._contacts.book.roster.serial, view.mark, view if push else None)

    def _ask(self, keys: Iterable[bytes]) -> None:
        request = self._request(self._push)
        for key in keys:
            if key not in self._asked:
                self._asked.add(key)
                self._waiting.add(key)
                self._contacts.send(key, request, partial(self._on_reply, key, self._known.view))

    def _on_reply(self, key: bytes, sent: View, reply: Message | None) -> None:
        self._waiting.discard(key)
        before = self._known.view
        usable = isinstance(reply, Seen) and self._take(key, sent, reply)
        if self._done.is_set():
            return
        if usable and isinstance(reply, Seen):
            self._answers[key] = reply
        if self._known.view is not before or before is not self._first:
            self._ask(self._known.view.everyone)
        if not self._waiting:
            self._done.set()
        elif self._enough(self._answers):
            if not self._patience_s or (self._awaited is not None and self._waiting.isdisjoint(self._awaited)):
                self._done.set()
            elif not self._timer:
                self._timer = asyncio.get_running_loop().call_later(self._patience_s, self._done.set)

    def _take(self, key: bytes, sent: View, seen: Seen) -> bool:
        self._contacts.compare(key, seen.roster, seen.addresses)
        if seen.bits > self._known.group.bits:
            return False
        if not seen.view:
            seen.view = sent
            return True
        try:
            self._known.believe(seen.view)
        except (Refusal, TenfoldError):  # a server's disk may fail to keep it
            return False
        if self._mend and seen.bits == self._known.group.bits and not seen.view.includes(sent):
            self._contacts.send(key, self._request(push=True), lambda _: None)
        return True
