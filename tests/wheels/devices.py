"""A wheel from dist/, installed for its own platform's Python, outside the checkout and with no compiler to hand."""

import os
import subprocess
import sys
import tomllib
from pathlib import Path

from packaging.requirements import Requirement

ROOT = Path(__file__).parents[2]
PLATFORMS = ROOT / "build" / "platforms"


def run(*command, **options):
    result = subprocess.run(list(map(str, command)), capture_output=True, **{"input": b""} | options)
    assert result.returncode == 0, (result.stdout + result.stderr).decode(errors="replace")
    return result


def wheel(pattern):
    (found,) = (ROOT / "dist").glob(pattern)
    return f"{found}[all]"


def pip(verb, *arguments, platforms=()):
    foreign = [f"--platform={platform}" for platform in platforms] + ["--python-version=3.11"] * bool(platforms)
    run(sys.executable, "-m", "pip", verb, "--only-binary=:all:", *foreign, *arguments)


class Device:
    python: list
    tenfold: list

    def __init__(self, folder):
        self.folder = folder
        self.environment = {"HOME": str(folder), "PATH": os.defpath, "LANG": "C.UTF-8"}

    def path(self, local):
        """A path of this machine, as the device spells it."""
        return str(local)

    def start(self, *command):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        return subprocess.Popen(self._spelled(command), env=self.environment, cwd=self.folder, **pipes)

    def run(self, *command, stdin=b"", code=0):
        options = {"env": self.environment, "cwd": self.folder, "input": stdin, "capture_output": True}
        result = subprocess.run(self._spelled(command), **options)
        assert result.returncode == code, result.stderr.decode(errors="replace")
        return result

    def cli(self, *arguments, **options):
        return self.run(*self.tenfold, *arguments, **options)

    def script(self, code, *arguments):
        result = self.run(*self.python, "-", *arguments, stdin=code.encode())
        assert not result.stderr
        return result.stdout.decode().strip()

    def close(self):
        pass

    def _spelled(self, command):
        return [self.path(word) if isinstance(word, Path) else str(word) for word in command]


class Linux(Device):
    def __init__(self, folder):
        super().__init__(folder)
        run(sys.executable, "-m", "venv", "--without-pip", folder / "venv")
        self.python, self.tenfold = [folder / "venv/bin/python"], [folder / "venv/bin/tenfold"]
        run(
            sys.executable,
            "-m",
            "pip",
            "--python",
            *self.python,
            "install",
            "--only-binary=:all:",
            wheel("*x86_64.whl"),
        )


class Arm(Device):
    def __init__(self, folder):
        super().__init__(folder)
        prefix = PLATFORMS / "linux-aarch64"
        options = ["--yes", "--override-channels", "--channel", "conda-forge", "--platform", "linux-aarch64"]
        run("micromamba", "create", *options, "--prefix", folder / "libc", "sysroot_linux-aarch64=2.28")
        tags = ["manylinux_2_28_aarch64", "manylinux2014_aarch64"]
        pip("install", "--target", folder / "packages", wheel("*aarch64.whl"), platforms=tags)
        self.environment["PYTHONPATH"] = str(folder / "packages")
        self.python = ["qemu-aarch64", "-L", folder / "libc/aarch64-conda-linux-gnu/sysroot", prefix / "bin/python3.11"]
        self.tenfold = [*self.python, "-m", "tenfold"]


class Windows(Device):
    def __init__(self, folder):
        super().__init__(folder)
        prefix = PLATFORMS / "win-64"
        self.environment |= {
            "WINEPREFIX": str(folder / "wine"),
            "WINEDEBUG": "-all",
            "WINEPATH": f"{self.path(prefix)};{self.path(prefix / 'Library/bin')}",
        }
        (folder / "wine").mkdir()
        # Wine's services would otherwise start with a command, and hold its output open.
        for command in ["wineserver", "--persistent=600"], ["wine", "winecfg", "-v", "win10"]:
            quiet = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.DEVNULL)
            subprocess.run(command, env=self.environment, check=True, **quiet)
        pip("download", "--dest", folder / "wheels", "--no-deps", wheel("*win_amd64.whl"), platforms=["win_amd64"])
        pip("download", "--dest", folder / "wheels", *_requirements("win32"), platforms=["win_amd64"])
        compiler = ROOT / "build/tools/bin/python", "-m", "ziglang", "cc", "-target", "x86_64-windows-gnu", "-shared"
        library = folder / "wine/drive_c/windows/system32/bcryptprimitives.dll"
        run(*compiler, Path(__file__).with_name("bcryptprimitives.c"), "-ladvapi32", "-o", library)
        self.run("wine", prefix / "python.exe", "-m", "venv", folder / "venv")
        self.python, self.tenfold = (["wine", folder / f"venv/Scripts/{name}.exe"] for name in ("python", "tenfold"))
        self.run(*self.python, "-m", "pip", "install", "--no-index", "--find-links", folder / "wheels", "tenfold[all]")

    def path(self, local):
        return "Z:" + str(local).replace("/", "\\")

    def close(self):
        subprocess.run(["wineserver", "--kill"], env=self.environment)


def _requirements(platform):
    """This machine's pip would judge the wheel's conditions by this machine."""
    project = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]
    extras = project["optional-dependencies"]
    for requirement in map(Requirement, [*project["dependencies"], *extras["fsspec"], *extras["webdav"], "colorama"]):
        if not requirement.marker or requirement.marker.evaluate({"sys_platform": platform}):
            yield f"{requirement.name}{requirement.specifier}"
