"""`make setup`, with a stand-in for pip that writes what setuptools does, so that no network is needed."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).parents[2]
PIP = """#!/bin/sh
exec .venv/bin/python -c '
import os, site
with open(site.getsitepackages()[0] + "/__editable__.tenfold-0.1.0.pth", "w", encoding="locale") as file:
    print(os.path.abspath("src"), file=file)'
"""


def test_a_checkout_whose_path_is_not_ascii_works_in_the_c_locale(tmp_path):
    checkout = tmp_path / "Zoë"
    (checkout / "src").mkdir(parents=True)
    (checkout / "src" / "marker.py").touch()
    shutil.copy(ROOT / "Makefile", checkout)
    (checkout / "pyproject.toml").touch()
    (checkout / "constraints.txt").touch()
    (checkout / "scripts").mkdir()
    subprocess.run([sys.executable, "-m", "venv", "--without-pip", checkout / ".venv"], check=True)
    for name, text in (".venv/bin/pip", PIP), ("scripts/install-system-packages", "#!/bin/sh\n"):
        (checkout / name).write_text(text)
        (checkout / name).chmod(0o755)
    for command in ["make", "setup"], [".venv/bin/python", "-c", "import marker"]:
        subprocess.run(command, cwd=checkout, env={"PATH": os.environ["PATH"], "LC_ALL": "C"}, check=True)
