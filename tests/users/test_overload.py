"""Overload costs waiting, never an outage. bench/overload measures how much waiting."""

import os
import sys
import unittest

from jobs import BUILD, SOURCE

sys.path += [str(SOURCE / "bench"), str(SOURCE / "tests/cases/support")]

from overload.command import cases_in  # noqa: E402
from overload.job import staged  # noqa: E402
from overload.scenarios import run  # noqa: E402
from overload.stage import NoNamespaces, Setup  # noqa: E402
from overload.trial import Trial  # noqa: E402

from withheld import Withheld  # noqa: E402

SETUP = Setup(BUILD, BUILD, sorted(os.sched_getaffinity(0)))


class Overload(unittest.TestCase):
    def withstands(self, line, **limits):
        (case,) = cases_in(line)
        host = Withheld()
        try:
            figures = run(case, SETUP)
        except NoNamespaces as why:
            self.skipTest(str(why))
        self.assertEqual(figures["wrong"], 0, figures)
        self.assertGreater(figures["ok"], 0, figures)
        limits = {"suspensions": 0, "longest": 2, "calm": 1, **limits}
        over = [name for name, most in limits.items() if figures[name] > most]
        if (why := host.stop()) and over:
            self.skipTest(f"no answer was wrong, and {over} are not judged: {why}")
        self.assertEqual(over, [], figures)

    def test_a_burst_on_slow_links_sends_little_in_vain(self):
        for queue in (20, 500):
            with self.subTest(queue=queue):
                self.withstands(f"burst link=100m queue={queue}", bytes_ratio=1.1)

    def test_calls_beyond_the_capacity_are_refused_for_certain(self):
        self.withstands("open size=100 times=10", unknown=0.01)

    def test_the_largest_value_can_be_put_over_a_gigabit_link(self):
        self.withstands("big count=2", errors=0)

    def test_the_benchmark_notices_wrong_and_missing_values(self):
        (case,) = cases_in("open nodes=3 size=100 op=get")
        with staged(case, SETUP) as job:
            trial = Trial(job, keys=10)
            for index, caller in enumerate(trial.callers):
                names = [f"data{index}/0", "absent"]
                caller.do("keys", keys="others", names=names, size=101)
            order = {"keys": "others", "count": 2, "depth": 2, "seconds": 1}
            self.assertEqual(trial.load(**order)().endings, {"wrong": 6})
            self.assertEqual(trial.ask("batches", puts=False, **order)().endings, {"wrong": 6})
