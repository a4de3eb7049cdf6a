"""examples/assimilation gives the same bits through failures. MEMBER names its Fortran program."""

import os
import signal
import subprocess
import sys
from pathlib import Path

import numpy
import xarray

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
