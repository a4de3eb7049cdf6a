"""Lets pip build Holdfast (PEP 517) with nothing but CMake, as clusters are often offline.

A wheel holds the package, the library and the `holdfast` command. HOLDFAST_BUILD_DIR names a
finished build to pack instead of making a new one. Run as a program, this writes an sdist to dist/.
"""

from __future__ import annotations

import base64
import hashlib
import io
import os
import re
import subprocess
import sys
import sysconfig
import tarfile
import tempfile
import zipfile
from collections.abc import Iterator
from pathlib import Path

SOURCE = Path(__file__).resolve().parent.parent
# The C and C++ runtime libraries, which are all that a wheel leaves to the system.
RUNTIME = re.compile(r"ld(64|-linux[\w-]*)\.so|lib(c|m|dl|rt|pthread|gcc_s|stdc\+\+|atomic)\.so")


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
    compilers = subprocess.check_output([SOURCE / "packaging/count-compilers"], text=True)
    _cmake("--build", folder, "--parallel", compilers.strip())
    return folder


def _libraries(prefix: Path, programs: list[Path]) -> list[Path]:
    """What the programs load, directly or not. It is an error if one was not installed."""
    installed = {path.name: path for path in prefix.rglob("*.so*")}
    found = list(programs)
    for binary in found:
        headers = subprocess.check_output(["objdump", "-p", binary], text=True)
        for name in re.findall(r"^\s+NEEDED\s+(\S+)", headers, re.M):
            if name not in installed and not RUNTIME.match(name):
                raise RuntimeError(
                    f"{binary.name} needs {name}, which the wheel would lack; "
                    "add it to the libraries that cmake/Install.cmake copies"
                )
            if name in installed and installed[name] not in found:
                found.append(installed[name])
    return found[len(programs) :]


def _contents(prefix: Path) -> Iterator[tuple[str, Path]]:
    (module,) = prefix.rglob("holdfast/_native*.so")
    for path in module.parent.iterdir():
        yield f"holdfast/{path.name}", path
    command = prefix / "bin/holdfast"
    # A wheel cannot hold links, so each library goes under the name by which it is loaded.
    for path in [command, *_libraries(prefix, [module, command])]:
        yield f"holdfast/{path.relative_to(prefix)}", path


def _description(version: str, summary: str) -> str:
    return (
        f"Metadata-Version: 2.2\nName: holdfast\nVersion: {version}\n"
        f"Summary: {summary}\nLicense: MIT\nRequires-Python: >=3.9\n"
    )


def _metadata(version: str, summary: str, tag: str) -> dict[str, str]:
    return {
        "METADATA": _description(version, summary),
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
        contents = sorted(_contents(prefix))
        with zipfile.ZipFile(Path(wheel_directory, name), "w", zipfile.ZIP_DEFLATED) as wheel:
            for inside, path in contents:
                wheel.write(path, inside)
            for file, text in _metadata(version, summary, tag).items():
                wheel.writestr(f"{info}/{file}", text)
            record = "".join(_record(wheel, inside) for inside in wheel.namelist())
            wheel.writestr(f"{info}/RECORD", f"{record}{info}/RECORD,,\n")
    return name


def _sources() -> list[Path]:
    """The files of a checkout, or of an unpacked sdist, without what was built there."""
    if (SOURCE / ".git").exists():
        names = subprocess.check_output(["git", "ls-files", "-z"], cwd=SOURCE, text=True)
        return [Path(name) for name in names.split("\0") if name]
    made = re.compile(r"(build[^/]*|dist|venv)/|PKG-INFO$|.*__pycache__/")
    files = (path.relative_to(SOURCE) for path in SOURCE.rglob("*") if path.is_file())
    return sorted(path for path in files if not made.match(path.as_posix()))


def build_sdist(sdist_directory: str, config_settings: object = None) -> str:
    version, summary = _project()
    root, description = f"holdfast-{version}", _description(version, summary).encode()
    sources = _sources()
    Path(sdist_directory).mkdir(parents=True, exist_ok=True)
    with tarfile.open(Path(sdist_directory, f"{root}.tar.gz"), "w:gz") as archive:
        for path in sources:
            archive.add(SOURCE / path, f"{root}/{path}", recursive=False)
        entry = tarfile.TarInfo(f"{root}/PKG-INFO")
        entry.size = len(description)
        archive.addfile(entry, io.BytesIO(description))
    return f"{root}.tar.gz"


if __name__ == "__main__":
    print(Path("dist", build_sdist("dist")))
