"""Lets pip build Holdfast (PEP 517) with nothing but CMake, as clusters are often offline.

A wheel holds the package, the library and the `holdfast` command. HOLDFAST_BUILD_DIR names a
finished build to pack instead of making a new one.
"""

from __future__ import annotations

import base64
import hashlib
import os
import re
import subprocess
import sys
import sysconfig
import tempfile
import zipfile
from collections.abc import Iterator
from pathlib import Path

SOURCE = Path(__file__).resolve().parent.parent


def _project() -> tuple[str, str]:
    text = (SOURCE / "CMakeLists.txt").read_text()
    version, summary = re.findall(r'project\(Holdfast VERSION (\S+)[^"]*"([^"]*)"', text)[0]
    return version, summary


def _cmake(*arguments: object) -> None:
    subprocess.run(["cmake", *map(str, arguments)], check=True)


def _build(folder: Path) -> Path:
    settings = {
        "Python3_EXECUTABLE": sys.executable,
        "CMAKE_INSTALL_LIBDIR": "lib",
        "HOLDFAST_TESTS": "OFF",
        "HOLDFAST_EXAMPLES": "OFF",
        "HOLDFAST_FORTRAN": "OFF",
    }
    _cmake("-S", SOURCE, "-B", folder, "-GNinja", *(f"-D{k}={v}" for k, v in settings.items()))
    _cmake("--build", folder)
    return folder


def _contents(prefix: Path) -> Iterator[tuple[str, Path]]:
    package = prefix / "lib/python3/dist-packages"
    for path in package.rglob("*.*"):
        yield str(path.relative_to(package)), path
    # A wheel cannot hold links, so each library goes under its link's name, the one that is loaded.
    binaries = [*prefix.glob("bin/*"), *prefix.glob("lib/**/lib*.so.*")]
    linked_to = {path.readlink().name for path in binaries if path.is_symlink()}
    for path in binaries:
        if path.name not in linked_to:
            yield f"holdfast/{path.relative_to(prefix)}", path


def _metadata(version: str, summary: str, tag: str) -> dict[str, str]:
    return {
        "METADATA": f"Metadata-Version: 2.1\nName: holdfast\nVersion: {version}\n"
        f"Summary: {summary}\nLicense: MIT\nRequires-Python: >=3.9\n",
        "WHEEL": f"Wheel-Version: 1.0\nGenerator: holdfast\nRoot-Is-Purelib: false\nTag: {tag}\n",
        "entry_points.txt": "[console_scripts]\nholdfast = holdfast.command:main\n",
        "LICENSE": (SOURCE / "LICENSE").read_text(),
    }


def _record(wheel: zipfile.ZipFile, name: str) -> str:
    data = wheel.read(name)
    digest = base64.urlsafe_b64encode(hashlib.sha256(data).digest()).decode().rstrip("=")
    return f"{name},sha256={digest},{len(data)}\n"


def build_wheel(
    wheel_directory: str, config_settings: object = None, metadata_directory: object = None
) -> str:
    version, summary = _project()
    python = f"cp{sys.version_info.major}{sys.version_info.minor}"
    tag = f"{python}-{python}-{re.sub(r'[-.]', '_', sysconfig.get_platform())}"
    name, info = f"holdfast-{version}-{tag}.whl", f"holdfast-{version}.dist-info"
    with tempfile.TemporaryDirectory() as scratch:
        build = os.environ.get("HOLDFAST_BUILD_DIR") or _build(Path(scratch, "build"))
        prefix = Path(scratch, "prefix")
        _cmake("--install", build, "--prefix", prefix, "--strip")
        with zipfile.ZipFile(Path(wheel_directory, name), "w", zipfile.ZIP_DEFLATED) as wheel:
            for inside, path in sorted(_contents(prefix)):
                wheel.write(path, inside)
            for file, text in _metadata(version, summary, tag).items():
                wheel.writestr(f"{info}/{file}", text)
            record = "".join(_record(wheel, inside) for inside in wheel.namelist())
            wheel.writestr(f"{info}/RECORD", f"{record}{info}/RECORD,,\n")
    return name
