"""bench/scoreboard runs, and notices wrong answers. The jobs are miniatures, and none is timed."""

import json
import subprocess
import sys
import unittest

from jobs import BUILD, SOURCE, Test, shell

sys.path += [str(SOURCE / "bench"), str(SOURCE / "tests/cases/support")]

from scoreboard.run import MEASURED, Run  # noqa: E402
from scoreboard.scenes import SCENES  # noqa: E402
from scoreboard.table import summarize  # noqa: E402

import compiled  # noqa: E402
from recorded import (  # noqa: E402
    ABSENT,
    CONFLICT,
    GET,
    OK,
    PUT,
    PUT_IF,
    UNAVAILABLE,
    Call,
    wrong_answers,
)

needs_namespaces = unittest.skipIf(
    subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode,
    "it needs network namespaces",
)

DAMAGES_BLOCKS = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <holdfast/holdfast.h>
holdfast_result holdfast_get(holdfast_store* store, const char* key, size_t size) {
  __typeof__(holdfast_get)* get = dlsym(RTLD_NEXT, "holdfast_get");
  holdfast_result r = get(store, key, size);
  if (r.status == HOLDFAST_OK && r.size > 100000) ((char*)r.value)[r.size - 1] += 1;
  return r;
}
"""


class Command(Test):
    def score(self, *words, code=0, env=None):
        """Gives the output, and the scenes of the JSON file."""
        report = self.scratch / "report.json"
        command = [sys.executable, "-B", SOURCE / "bench/scoreboard", "--build", BUILD]
        command += ["--miniature", "--runs", 1, "--json", report, *words]
        output = shell(*command, code=code, env=env, timeout=1500)
        return output, report.exists() and json.loads(report.read_text())["scenes"]

    def assert_each_target_has_a_figure(self, *names):
        _, scenes = self.score(*names)
        self.assertCountEqual(scenes, names)
        for name, scene in scenes.items():
            figures = scene["builds"][str(BUILD)]["figures"]
            self.assertLessEqual(set(scene["targets"]), set(figures), name)

    @needs_namespaces
    def test_real_scenes(self):
        self.assert_each_target_has_a_figure(
            "burst-links", "flood-48", "cost", "freezes-blocks", "chassis-restart"
        )

    def test_simulated_scenes(self):
        self.assert_each_target_has_a_figure(
            "sim-freezes", "sim-burst-busy", "sim-five-percent", "sim-overload-seeds"
        )

    def test_two_builds_take_turns_and_one_that_crashes_fails_the_command(self):
        crashing = self.scratch / "other/bin/holdfast"
        crashing.parent.mkdir(parents=True)
        crashing.write_text("#!/bin/sh\necho no such luck >&2; exit 1\n")
        crashing.chmod(0o755)
        other = crashing.parents[1].resolve()
        output, _ = self.score("sim-burst-links", "--build", other, "--runs", 2, code=2)
        turns = [line.split(", ")[2].split(":")[0] for line in output.splitlines()[:4]]
        self.assertEqual(turns, [str(build) for build in (BUILD, other, other, BUILD)])
        self.assertRegex(output, r"(?s)2 of 2 +0 of 2.*no such luck")

    @needs_namespaces
    def test_one_damaged_byte_fails_the_command(self):
        library = str(self.scratch / "damage.so")
        compiled.library(library, DAMAGES_BLOCKS, f"-I{SOURCE}/include")
        output, _ = self.score("burst-links", code=1, env={"LD_PRELOAD": library})
        self.assertRegex(output, "BROKE A PROMISE: .* a damaged value")

    def test_an_unknown_scene_is_refused(self):
        self.assertIn("no scene or group matches 'flod'", self.score("flod", code=2)[0])


class Table(unittest.TestCase):
    def test_the_worst_run_is_held_against_the_target(self):
        runs = [
            Run("", "", 1, MEASURED, figures={"goodput_over_tcp": share, "longest_call_s": seconds})
            for share, seconds in [(0.9, 1.0), (0.7, 1.9), (0.8, 0.5)]
        ]
        self.assertEqual(
            summarize(SCENES["flood-48"], runs),
            {
                "goodput_over_tcp": {"median": 0.8, "worst": 0.7, "misses_target": True},
                "longest_call_s": {"median": 1.0, "worst": 1.9, "misses_target": False},
            },
        )


class Checker(unittest.TestCase):
    """One key's calls, one after another. A stamp stands for a value."""

    TRUE = [
        {"op": PUT, "version": 1, "stamp": 11},
        {"op": PUT, "version": 2, "stamp": 22},
        {"op": PUT_IF, "version": 3, "stamp": 33, "argument": 2},
        {"op": PUT_IF, "version": 3, "stamp": 44, "argument": 2, "status": CONFLICT},
        {"op": GET, "version": 3, "stamp": 33},
    ]
    FORGED = [
        (4, {"version": 2, "stamp": 22}, "an old version, or a lost key"),
        (4, {"status": ABSENT, "version": 0}, "an old version, or a lost key"),
        (4, {"stamp": -1}, "a damaged value, or that of a refused write"),
        (2, {"status": UNAVAILABLE}, "a damaged value, or that of a refused write"),
        (4, {"stamp": 22}, "one version has two values"),
        (4, {"version": 4}, "a write took effect twice"),
        (2, {"argument": 1}, "a conditional put won wrongly"),
        (3, {"argument": 3}, "a conflict with the version that was given"),
        (3, {"status": OK}, "two writes got one version"),
    ]

    def flaws(self, place=None, **forged):
        blank = Call(*[0] * len(Call._fields))
        calls = [
            blank._replace(began=2 * n, ended=2 * n + 1, **fields | (forged if n == place else {}))
            for n, fields in enumerate(self.TRUE)
        ]
        return [flaw for flaw, _ in wrong_answers(calls)]

    def test_a_true_record_passes(self):
        self.assertEqual(self.flaws(), [])

    def test_each_kind_of_wrong_answer_is_found(self):
        for place, fields, flaw in self.FORGED:
            with self.subTest(fields):
                self.assertIn(flaw, self.flaws(place, **fields))
