"""examples/assimilation gives the same bits through failures. MEMBER names its Fortran program."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import numpy
import xarray

import holdfast

EXAMPLE = Path(__file__).resolve().parents[2] / "examples/assimilation"


def test_the_export_is_the_same_through_a_lost_node_a_pause_and_restarts(servers, tmp_path):
    member, calm, rough = os.environ["MEMBER"], tmp_path / "calm.nc", tmp_path / "rough.nc"
    subprocess.run([EXAMPLE / "run", member, calm], check=True, timeout=300)

    commands = [(sys.executable, EXAMPLE / "export.py", 2, 8, rough)]
    commands += [(sys.executable, EXAMPLE / "analyst.py", region, 2, 4, 8) for region in range(2)]
    commands += [(member, number, 2, 8) for number in range(4)]
    programs = [servers.start(*command) for command in commands]
    for position, _ in servers.store.log("done").follow(timeout=120):
        if position == 2:
            servers.nodes[0].kill()
            for index in 0, 1, 3:
                programs[index].kill()
                programs[index] = servers.start(*commands[index])
        elif position == 6:
            servers.nodes[3].send_signal(signal.SIGSTOP)
        elif position == 11:
            servers.nodes[3].send_signal(signal.SIGCONT)
            break
    assert [program.wait(300) for program in programs] == [0] * 7

    assert rough.read_bytes() == calm.read_bytes()
    depth = xarray.load_dataset(rough).depth
    assert numpy.isfinite(depth).all() and (depth.std(["y", "x"]) > 0).all()
    assert {key.split("/")[1] for key in servers.store.scan("cycle/")} == {"8"}


def test_the_guide_resumes_and_exports_the_result_of_an_unbroken_run(tmp_path, monkeypatch):
    calm, log = tmp_path / "calm.nc", tmp_path / "log"
    subprocess.run([EXAMPLE / "run", os.environ["MEMBER"], calm], check=True, timeout=300)

    page = (EXAMPLE.parents[1] / "docs" / "guide.md").read_text()
    script, program = (
        "".join(re.findall(rf"(?s)```{language}\n(.*?)```", page)) for language in ("sh", "python")
    )
    monkeypatch.chdir(shutil.copytree(EXAMPLE, tmp_path / "copy"))
    with log.open("w") as output:
        shell = subprocess.Popen(
            ["bash", "-ec", script], stdout=output, stderr=output, start_new_session=True
        )
    try:
        assert shell.wait(600) == 0, log.read_text()
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGTERM)
    exec(program, {})

    # The second job neither began empty nor did a cycle again.
    assert log.read_text().count("starts empty") == 1, log.read_text()
    assert holdfast.open_snapshot("saved").log("done").end() == 8 * 2
    assert Path("depth.nc").read_bytes() == Path("again.nc").read_bytes() == calm.read_bytes()
