"""The mount checks modes itself, and allows what a local disk allows."""

import os
import shlex

import pytest

from tests.mount.mounting import needs_fuse, sh

pytestmark = needs_fuse

TRIES = """
try() { for command; do (eval "$command") >/dev/null 2>&1 && echo "yes $command" || echo "no $command"; done; }
for mode in 0 1 2 3 4 5 6 7; do
    echo "mode $mode"; mkdir -p $mode/d/sub $mode/to; cd $mode
    cp /bin/true f; : >d/old; : >d/sub/deep; : >loose; chmod ${mode}00 f d
    try '[ -r f ]' '[ -w f ]' '[ -x f ]' ./f ': <f' ': >>f' ': <>f' 'perl -e "truncate q(f), 9 or die"' ': >f' 'touch f'
    try 'ls d' 'cd d' 'stat d' 'stat d/old' 'stat d/sub/deep' ': >d/new' 'mkdir d/made' 'ln -s f d/link' 'ln loose d/ln'
    try 'mv loose d' 'mv d/old d/older' 'rm d/older' 'mv d to' 'chmod 700 f'
    chmod -R u+rwx .; cd ..
done
"""


@pytest.mark.parametrize("capabilities", ["-all", "-all,+dac_read_search", "+all"])
def test_each_mode_allows_what_it_allows_on_a_local_disk(here, tmp_path, capabilities):
    if os.getuid() and capabilities != "-all":
        pytest.skip("only root has capabilities")
    limit = f"setpriv --bounding-set {capabilities}" if not os.getuid() and capabilities != "+all" else ""
    (disk := tmp_path / "disk").mkdir()
    expected, found = (sh(f"{limit} bash -c {shlex.quote(TRIES)}", place) for place in (disk, here.path))
    assert found == expected and "yes ./f" in found and "no ./f" in found
