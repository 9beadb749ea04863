"""`tenfold doctor`: one line for each thing that it looked at, and what to do about those that are wrong."""

import argparse

from tenfold.admin.doctor import examine_device, examine_server
from tenfold.cli.options import SERVER_FOLDER, folder
from tenfold.cli.table import printable
from tenfold.config.device import default_home
from tenfold.errors import BadInputError


def add_doctor(parser: argparse.ArgumentParser) -> None:
    parser.epilog = "With neither option it examines whichever of the two default folders exist."
    parser.add_argument("--home", type=folder, metavar="FOLDER", help="a device's folder")
    parser.add_argument("--dir", type=folder, metavar="FOLDER", help="a server's own folder")
    parser.set_defaults(run=_doctor)


async def _doctor(arguments: argparse.Namespace) -> int:
    patients = [(examine_device, arguments.home), (examine_server, arguments.dir)]
    if not (arguments.home or arguments.dir):
        defaults = [(examine_device, default_home()), (examine_server, folder(SERVER_FOLDER))]
        patients = [(examine, path) for examine, path in defaults if path.exists()]
        if not patients:
            raise BadInputError("nothing has joined a cooperative here; name a folder with --home or --dir")
    problems = 0
    for examine, path in patients:
        if path:
            print(path)
            async for finding in examine(path):
                print(f"  {finding.grade:7} {printable(finding.text)}", flush=True)
                problems += finding.grade == "PROBLEM"
    return 1 if problems else 0
