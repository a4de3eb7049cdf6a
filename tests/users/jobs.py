"""Starts the jobs that the tests use."""

import contextlib
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import unittest
from pathlib import Path

import holdfast

SOURCE = Path(__file__).resolve().parents[2]
BUILD = Path(holdfast.__file__).resolve().parents[2]
HOLDFAST = BUILD / "bin/holdfast"
LIBRARY = [f"-I{SOURCE}/include", f"-L{BUILD}/lib", f"-Wl,-rpath,{BUILD}/lib", "-lholdfast"]
SERVE = "import holdfast; holdfast.open().close()"
MPI_ON_LOOPBACK = {
    "HOLDFAST_ADDRESS": "127.0.0.1",
    "HYDRA_IFACE": "lo",
    "UCX_TLS": "self,sm",
    "OMPI_MCA_oob_tcp_if_include": "lo",
    "OMPI_MCA_btl": "self,vader",
    "OMPI_ALLOW_RUN_AS_ROOT": "1",
    "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1",
}


def shell(*command, code=0, timeout=120, env=None, **options):
    """Runs a command to its end, and returns its output. `env` adds to the environment."""
    words = [str(word) for word in command]
    process = subprocess.Popen(
        words,
        env={**os.environ, **{name: str(value) for name, value in (env or {}).items()}},
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        start_new_session=True,
        **options,
    )
    try:
        output = process.communicate(timeout=timeout)[0]
    except subprocess.TimeoutExpired:
        os.killpg(process.pid, signal.SIGKILL)
        raise AssertionError(f"{words} hung:\n{process.communicate()[0]}") from None
    if code is not None and process.returncode != code:
        raise AssertionError(f"{words} exited with {process.returncode}:\n{output}")
    return output


def run_job(*command, nodes=6, launcher=HOLDFAST, **options):
    return shell(launcher, "run", "--nodes", nodes, "--", *command, **options)


def free_port():
    """One below the range that the kernel hands out, so that no connection takes it meanwhile."""
    while True:
        port = random.randrange(10_000, 30_000)
        with contextlib.suppress(OSError), socket.create_server(("", port)):
            return port


def eventually(truth, seconds=60):
    """Returns the first true result. The store may be unavailable meanwhile."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        try:
            if result := truth():
                return result
        except (holdfast.Unavailable, holdfast.Unknown):
            pass
        time.sleep(0.02)
    raise AssertionError(f"still false after {seconds} s")


class Test(unittest.TestCase):
    def setUp(self):
        scratch = tempfile.TemporaryDirectory()
        self.addCleanup(scratch.cleanup)
        self.scratch = Path(scratch.name)

    def assert_ring(self, output, ranks=6, jobs=1):
        for rank in range(ranks):
            line = f"rank {rank} read 8000 bytes from rank {(rank + 1) % ranks}"
            self.assertEqual(output.count(line), jobs, output)


def blocks(page, language):
    """The fenced blocks of a page, which is named as from docs/."""
    text = (SOURCE / "docs" / page).read_text()
    return re.findall(rf"^```{language}\n(.*?)^```", text, re.M | re.S)


def script_with(page, command):
    """The one script on a page that runs this command."""
    (script,) = (block for block in blocks(page, "sh") if command in block)
    return script


def anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.M)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def dead_links(pages):
    """The links of these pages that lead to no file, or to no heading in it."""
    dead = []
    for page in pages:
        prose = re.sub(r"(?s)```.*?```|`[^`\n]*`", "", page.read_text())
        for path, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", prose):
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in anchors(target)):
                dead.append(f"{page.name}: {path}#{anchor}")
    return dead


class PageTest(Test):
    def follow(self, page):
        """Saves a page's programs and runs its commands, in a copy of the checkout."""
        (self.scratch / "build").symlink_to(BUILD)
        for name in ("examples", "include", "bindings", "packaging"):
            shutil.copytree(SOURCE / name, self.scratch / name)
        for name in ("pyproject.toml", "CMakeLists.txt", "LICENSE"):
            shutil.copy(SOURCE / name, self.scratch)
        names = re.findall(r"Save this as `(.*?)`", (SOURCE / "docs" / page).read_text())
        for name, program in zip(names, blocks(page, "python")):
            (self.scratch / name).write_text(program)
        path = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
        env = {**MPI_ON_LOOPBACK, "HOME": self.scratch, "PYTHONPATH": "", "PATH": path}
        script = "".join(blocks(page, "sh"))
        return shell("bash", "-ec", script, cwd=self.scratch, env=env, timeout=600)


class JobTest(Test):
    """A job whose rank 0 is the test itself."""

    size = 6

    def run(self, result=None):
        self.result = result
        return super().run(result)

    def leave(self, store):
        """After a failure the job may have no council, and leave or exit would wait for one."""
        if self.result.wasSuccessful():
            return store.leave()
        self.doCleanups()
        self.result.printErrors()
        sys.stdout.flush()
        os._exit(1)

    def start_program(self, program, stdin=None, stderr=subprocess.STDOUT, **variables):
        """Starts a Python script, with HOLDFAST_ put before each variable's name."""
        settings = {"DIR": self.scratch, "ADDRESS": "127.0.0.1", "LOG": "off", **variables}
        process = subprocess.Popen(
            [sys.executable, "-uc", program],
            env={**os.environ, **{f"HOLDFAST_{k}": str(v) for k, v in settings.items()}},
            stdin=stdin,
            stdout=subprocess.PIPE,
            stderr=stderr,
            text=True,
            # A test runner in the background passes on an ignored SIGINT.
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
        )
        self.addCleanup(process.communicate)
        self.addCleanup(process.kill)
        return process

    def start_rank(self, rank, program=SERVE, **variables):
        place = {"RANK": rank, "SIZE": self.size, "NODE": f"node{rank}"}
        return self.start_program(program, **{**place, **variables})

    def report(self, *command, code=0):
        return json.loads(shell(HOLDFAST, *command, "--json", "--dir", self.scratch, code=code))

    def status(self):
        return self.report("status", code=None)

    def open(self, programs=None, memory="2GiB", **options):
        """`programs` maps a rank to its script; the others only serve."""
        self.ranks = {
            rank: self.start_rank(rank, (programs or {}).get(rank, SERVE), MEMORY=memory)
            for rank in range(1, self.size)
        }
        self.store = holdfast.open(
            self.scratch,
            rank=0,
            size=self.size,
            node="node0",
            address="127.0.0.1",
            memory=memory,
            log="off",
            **options,
        )
        self.addCleanup(self.leave, self.store)
        return self.store

    def await_leavers(self, code):
        """All other ranks end with `code`. Unless they have failed, writes need two of them."""
        wanted = [code] * (self.size - (3 if code == 0 else 1))
        end = time.monotonic() + 60
        while len(codes := self.exit_codes()) < len(wanted) and time.monotonic() < end:
            time.sleep(0.05)
        self.assertEqual(codes, wanted)

    def exit_codes(self):
        return [process.returncode for process in self.ranks.values() if process.poll() is not None]

    def close_with_leavers(self, code):
        self.store.close()
        codes = [process.wait(60) for process in self.ranks.values()]
        self.assertEqual(codes, [code] * (self.size - 1))

    def signal(self, number, *ranks):
        for rank in ranks:
            self.ranks[rank].send_signal(number)
