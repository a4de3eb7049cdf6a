"""The commands that the manual's figures come from, each on a miniature of its job."""

import os
import re
import shutil
import sys
import unittest

from jobs import BUILD, SOURCE, Test, blocks, free_port, script_with, shell

# Each takes the page's arguments, and then those that make it short.
STAND_INS = {
    "holdfast": f'exec {sys.executable} -B {SOURCE}/tests/users/miniature.py "$@"',
    "run.sh": "",  # It is running this test.
    # It exits with 1 if a figure misses its target, and a miniature's figures mean nothing.
    "bench/faults.py": f'{SOURCE}/bench/faults.py "$@" --holdfast ./holdfast --runs 1 '
    "--route default kill || test $? = 1",
    # These take minutes and shape links, so only their arguments are checked.
    "bench/overload": f'{sys.executable} -B {SOURCE}/bench/overload "$@" --list',
    "bench/scoreboard": f'{sys.executable} -B {SOURCE}/bench/scoreboard "$@" --list',
    "bench/bad_links.py": f'{sys.executable} -B {SOURCE}/bench/bad_links.py "$@" --list',
    "bench/compare.py": f'{sys.executable} -B {SOURCE}/bench/compare.py "$@" --build {BUILD} '
    "--out compared --clients 3 --cases small-1 --shapes 1x1 --rounds 1 --seconds 0.3",
}


class Miniatures(Test):
    def follow(self, script):
        (self.scratch / "bench").mkdir()
        for name, line in STAND_INS.items():
            (self.scratch / name).write_text(f"#!/bin/sh\n{line}\n")
            (self.scratch / name).chmod(0o755)
        env = {
            "PATH": f"{self.scratch}:{os.environ['PATH']}",
            "HOLDFAST_ADDRESS": "127.0.0.1",
            **{"M": 0, "FIRST_MACHINE": "127.0.0.1", "SECRET": f"secret of {self.scratch}"},
        }
        script = script.replace("python3 bench/", "bench/")
        script = script.replace(":9000", f":{free_port()}")
        return shell("bash", "-ec", script, cwd=self.scratch, env=env, timeout=900)

    def follow_measurement(self, command):
        return self.follow(script_with("performance.md", command))

    def test_chaos(self):
        self.follow("".join(blocks("contributing/chaos.md", "sh")))
        self.assertIn("<svg", (self.scratch / "run.svg").read_text())

    def test_faults(self):
        self.assertIn("| kill | default | 1 | 0 |", self.follow_measurement("faults.py"))

    def test_scoreboard(self):
        script = script_with("performance.md", "bench/scoreboard")
        script += "".join(blocks("contributing/scoreboard.md", "sh"))
        self.assertIn("burst-links", self.follow(script))

    def test_scale(self):
        self.assertRegex(self.follow_measurement("sim --scale"), "(?i)stall")

    @unittest.skipUnless(
        shutil.which("valkey-server") or shutil.which("redis-server"), "it needs Valkey or Redis"
    )
    def test_comparison(self):
        self.assertIn("| small-1 | Holdfast", self.follow_measurement("compare.py"))

    def test_bench(self):
        load_pattern = r"`(?:holdfast bench |\$JOB |(?=--ranks ))(--[^`]*)`"
        loads = re.findall(load_pattern, (SOURCE / "docs/performance.md").read_text())
        self.assertGreater(len(loads), 3)
        # The full tables, to which the page links, have more loads.
        loads += re.findall(load_pattern, (SOURCE / "journal/performance-0.4.0.md").read_text())
        self.follow("".join(f"holdfast bench {load}\n" for load in dict.fromkeys(loads)))

    def test_start_up(self):
        self.assertRegex(shell(BUILD / "bin/startup_bench", 4), "open")
