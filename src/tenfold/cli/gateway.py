"""`tenfold gateway`: serving links to browsers, as a member."""

import argparse
import sys
from contextlib import closing
from importlib.resources import files

from tenfold.cli.options import add_home, checked, folder
from tenfold.cli.serving import run_in_foreground
from tenfold.cli.systemd import unit_arguments, unit_word
from tenfold.client.api.grid import connect
from tenfold.config.device import load_device
from tenfold.config.text import parse_address
from tenfold.config.units import parse_size
from tenfold.errors import BadInputError
from tenfold.format.weblink import Code
from tenfold.frontends.gateway.allowances import Allowances
from tenfold.frontends.gateway.ledger import Ledger
from tenfold.frontends.gateway.serve import serve


def add_gateway(parser: argparse.ArgumentParser) -> None:
    job = parser.add_mutually_exclusive_group(required=True)
    job.add_argument("--listen", type=checked(parse_address), metavar="HOST:PORT", help="serve here until stopped")
    job.add_argument("--block", metavar="LINK", help="refuse this link from now on, also in a gateway that runs")
    job.add_argument("--unblock", metavar="LINK", help="serve it again")
    parser.add_argument(
        "--certificate", type=folder, metavar="FILE", help="a certificate and its key, as PEM; needed beyond loopback"
    )
    for option, default, whose in ("--daily", "50GB", "all links"), ("--per-member", "10GB", "one member's links"):
        summary = f"how much {whose} may move in a day (default: {default})"
        parser.add_argument(option, type=checked(parse_size), default=default, metavar="SIZE", help=summary)
    parser.add_argument("--unit", action="store_true", help="only print a systemd unit that runs this command")
    add_home(parser)
    parser.set_defaults(run=_gateway)


async def _gateway(arguments: argparse.Namespace) -> None:
    def announce() -> None:
        print(
            f"Serving links at http{'s' * bool(arguments.certificate)}://{arguments.listen}/. Ctrl-C stops.", flush=True
        )

    home = load_device(arguments.home).path
    if not arguments.listen:
        if arguments.unit:
            raise BadInputError("--unit goes with --listen")
        is_blocked = arguments.block is not None
        code = Code.parse(arguments.block if is_blocked else arguments.unblock)
        with closing(Ledger(home)) as ledger:
            return ledger.set_blocked(code.ticket.index, is_blocked)
    if arguments.unit:
        return _print_unit(arguments)
    async with connect(home) as grid:
        allowances = Allowances(arguments.daily, arguments.per_member)
        await serve(grid, arguments.listen, arguments.certificate, allowances, run_in_foreground(), announce)


def _print_unit(arguments: argparse.Namespace) -> None:
    words = ["--home", arguments.home, "--listen", arguments.listen]
    words += ["--daily", arguments.daily, "--per-member", arguments.per_member]
    words += ["--certificate", arguments.certificate] * bool(arguments.certificate)
    command = unit_arguments(sys.executable, "-m", "tenfold", "gateway", *words)
    template = (files("tenfold.frontends.gateway") / "gateway.service").read_text()
    print(template.format(user=arguments.home.owner(), command=command, folder=unit_word(arguments.home)), end="")
