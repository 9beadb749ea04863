"""Bugs to plant in the product, to show that the simulator and the checker can fail. Each is a context manager."""

import contextlib
import inspect
import pkgutil
import textwrap
from unittest import mock

from tenfold.errors import UnavailableError
from tenfold.peers.round import Round
from tenfold.peers.survey import Survey


def edit(target, old, new):
    """Replace text in the source of one function, method or property, wherever it has been imported to."""

    @contextlib.contextmanager
    def planted():
        function = pkgutil.resolve_name(f"tenfold.{target}")
        function = getattr(function, "fget", function)
        source = textwrap.dedent(inspect.getsource(function))
        assert old in source, f"{target} no longer contains {old!r}"
        scope = dict(function.__globals__)
        exec(source.replace(old, new), scope)
        changed, original = scope[function.__name__], function.__code__
        function.__code__ = getattr(changed, "fget", changed).__code__
        try:
            yield
        finally:
            function.__code__ = original

    return planted


def swap(target, value):
    return lambda: mock.patch(f"tenfold.{target}", value)


def together(*bugs):
    @contextlib.contextmanager
    def planted():
        with contextlib.ExitStack() as stack:
            for bug in bugs:
                stack.enter_context(bug())
            yield

    return planted


def nothing(*_, **__):
    return None


async def agree(*_, **__):
    return True


def _expects_only_four(survey):
    return Round.expects_more(survey) and (type(survey) is not Survey or len(survey.counted) < 4)


_NO_POLL = swap("peers.groups.Groups.confirm", agree)

BUGS = {
    "quorum-of-six": swap("protocol.file.witnesses.WRITE_QUORUM", 6),
    "read-from-three": together(swap("protocol.file.reading.READ_QUORUM", 3), _NO_POLL),
    "read-from-first-four": swap("peers.survey.Survey.expects_more", _expects_only_four),
    "no-record-of-grants": together(  # Fences would make up for it, so readers do not ask for those either.
        swap("protocol.file.grants.noted", nothing),
        edit("protocol.file.reading._stays", "one.claimed <= header.sequence", "True"),
    ),
    "acknowledge-before-fsync": together(
        swap("store.store.Store.durable", agree), swap("store.store.Store.when_durable", lambda _, __, then: then(None))
    ),
    "prune-early": edit(
        "protocol.file.accept.pruned",
        "c.header.version >= floor or not _replaces(saved.get(c.share), c)",
        "c is state.copies[-1]",
    ),
    "free-for-incomplete": swap("protocol.file.accept._replaces", lambda saved, older: saved is not None),
    "skip-unsaved-base": edit("protocol.file.accept.with_empty_copy", "header.version != state.floor() or ", ""),
    "accept-older": swap("protocol.file.accept.is_stale", lambda state, header: False),
    "acknowledge-when-overtaken": swap("protocol.file.accept.acknowledges", lambda *_: True),
    "retry-applies-again": swap("protocol.file.saving.Attempts.results_in", nothing),
    "unknown-called-failed": swap("client.write.line.OutcomeUnknownError", UnavailableError),
    "refusals-are-final": edit(
        "client.write.saver.Saver._setback", "save.refusal = refusal", "attempts.open.clear(); raise refusal"
    ),
    "ignore-if-version": swap("client.api.file._only_on", lambda version, apply: apply),
    "store-unchecked": together(
        swap("format.validate.Change.check", nothing), swap("store.files.Version.check_root", nothing)
    ),
    "serve-unchecked": edit("server.serving.shares.Shares.records", "validate.check_records", "(lambda *_: None)"),
    "read-unchecked": swap("peers.fetch.Fetcher.check_leaves", lambda self, first, leaves, proof: leaves),
    "trust-replaced-holders": _NO_POLL,
    "never-rest": edit(
        "server.membership.duty:Duty._run",
        "await wait(seat.wake, rest_s *",
        "self.rules._is_onlooker = self.rules._replacer._poll_at = 0; (rest_s *",
    ),
    "wait-for-the-notice": swap("server.repair.overdue.Overdue.tick", nothing),
    "revive-deleted": swap("protocol.file.deletion.upheld", lambda before, after: after),
    "no-repair": swap("server.repair.mender.Mender.mend", agree),
}
