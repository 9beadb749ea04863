"""The main job works from an installed package, far from the checkout."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]


def run(*command, cwd=None, env=None):
    result = subprocess.run(command, cwd=cwd, env=env, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def clean_copy(folder):
    """What a commit of the working tree would hold, as a repository of its own."""
    for name in run("git", "ls-files", "-z", "--cached", "--others", "--exclude-standard", cwd=ROOT).split("\0"):
        if (ROOT / name).is_file():
            (folder / name).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(ROOT / name, folder / name)
    author = ["-c", "user.name=test", "-c", "user.email=test@localhost", "-c", "commit.gpgsign=false"]
    for command in (["init"], ["add", "."], [*author, "commit", "--no-verify", "--message", "copy"]):
        run("git", *command, cwd=folder)
    return folder


@pytest.mark.timeout(900)
@pytest.mark.parametrize("origin", ["wheel", "git"])
def test_the_demo_runs_from_an_installed_package(tmp_path, origin):
    source, scripts = clean_copy(tmp_path / "source"), tmp_path / "venv" / "bin"
    run(sys.executable, "-m", "venv", tmp_path / "venv")
    if origin == "wheel":
        run(scripts / "pip", "install", "build")
        # With no option this builds the wheel from the source archive, so both must be complete.
        run(scripts / "python", "-m", "build", "--outdir", tmp_path / "dist", source)
        run(scripts / "pip", "install", *(tmp_path / "dist").glob("*.whl"))
    else:
        run(scripts / "pip", "install", f"git+{source.as_uri()}")
    shutil.rmtree(source)

    environment = {"PATH": f"{scripts}:{os.defpath}", "HOME": str(tmp_path)}
    assert run(ROOT / "scripts" / "demo", cwd=tmp_path, env=environment).count("change included") == 2
    [package] = (tmp_path / "venv").glob("lib/*/site-packages/tenfold")
    code = ROOT / "src" / "tenfold"
    data = [path for path in code.rglob("*.*") if path.suffix not in (".py", ".pyc", ".so", ".c", ".h")]
    assert data
    assert [path for path in data if not (package / path.relative_to(code)).exists()] == []
