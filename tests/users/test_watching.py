"""What an operator sees and clears: status --nodes, top, Prometheus, erase, du and scan."""

import json
import re
import shutil
import signal
import subprocess
import threading
import time
import unittest

import holdfast
from jobs import HOLDFAST, SOURCE, JobTest, eventually, shell

ODD_KEY = b'hot\n"} 1\x1b[2J\xff'
READER = f"""
import holdfast, itertools
store = holdfast.attach(retry_for=60)
for count in itertools.count():
    store.get_many([{ODD_KEY!r}] * 80 + [f"cold/{{count}}/{{index}}" for index in range(20)])
"""
RULES = SOURCE / "examples/prometheus/alerts.yml"


def samples(text):
    return dict(line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#"))


class Watching(JobTest):
    def command(self, *words, code=0):
        return shell(HOLDFAST, *words, "--dir", self.scratch, code=code)

    def fill(self, store):
        with self.assertRaises(holdfast.Full):
            for index in range(10_000):
                store.put(f"diag/{index}", bytes(20_000))

    def test_top_names_a_hot_key_and_a_full_node_and_erase_clears_it(self):
        store = self.open(memory="8MiB", retry_for=60)
        store.put("diagnosis", b"kept")
        self.fill(store)
        self.start_program(READER)
        screen = eventually(
            lambda: re.match(
                r"(?s)(SAFE|DEGRADED).*\nHOT: .*", self.command("top", "--once", code=None)
            )
        )[0]
        self.assertIn(r'HOT "hot\n\"} 1\x1b[2J\xff"', screen)
        self.assertEqual(screen.count("\nHOT: "), 1)
        self.assertRegex(screen, r"\nFULL: .* on node\d")
        self.assertRegex(screen, r"\nnode\d .* (79|80)%  up.*, FULL\n")

        self.assertIn("prefix is empty", self.command("erase", "--prefix", "", code=1))
        count = len(list(store.scan("diag/")))
        self.assertEqual(self.report("erase", "--prefix", "diag/")["erased"], count)
        self.assertEqual(self.command("scan"), "diagnosis\n")
        self.assertIn("erasing the prefix diag/", self.command("events"))
        eventually(lambda: self.status()["trouble"]["full_nodes"] == [])

        version = store.get("diagnosis").version
        self.command("erase", "diagnosis", "--if-version", version + 1, code=3)
        self.command("erase", "diagnosis")
        self.command("erase", "diagnosis", code=2)

    def test_a_node_that_keeps_stopping_comes_first(self):
        self.open()
        over = threading.Event()

        def stutter():
            while not over.wait(0.003):
                self.signal(signal.SIGSTOP, 3)
                time.sleep(0.06)
                self.signal(signal.SIGCONT, 3)

        thread = threading.Thread(target=stutter)
        thread.start()
        self.addCleanup(thread.join)
        self.addCleanup(over.set)
        first_row = r"state\nnode3 .*, SLOW\n"
        eventually(lambda: re.search(first_row, self.command("status", "--nodes", code=None)))

    def metrics(self):
        text = self.command("status", "--prometheus", "--interval", 0.1, code=None)
        subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
        self.assertEqual(len(samples(text)), len(re.findall(r"(?m)^holdfast", text)))
        return samples(text)

    def assert_alerts(self, figures, expected, rising=None):
        """Prometheus sees `figures` for 20 minutes, with `rising` added each minute."""
        rising = {"holdfast_report_timestamp_seconds": 60, **(rising or {})}
        figures = {**figures, "holdfast_report_timestamp_seconds": 0}
        query = {
            "expr": 'group by (alertname) (ALERTS{alertstate="firing"})',
            "eval_time": "20m",
            "exp_samples": [
                {"labels": f'{{alertname="Holdfast{name}"}}', "value": 1} for name in expected
            ],
        }
        series = [
            {"series": name, "values": f"{float(value):f}+{rising.get(name, 0)}x20"}
            for name, value in figures.items()
        ]
        test = {"interval": "1m", "input_series": series, "promql_expr_test": [query]}
        path = self.scratch / "rules-test.yml"
        path.write_text(json.dumps({"rule_files": [str(RULES)], "tests": [test]}))
        shell("promtool", "test", "rules", path)

    @unittest.skipUnless(shutil.which("promtool"), "it needs promtool, from prometheus")
    def test_promtool_accepts_the_metrics_and_each_alert_fires(self):
        store = self.open(memory="8MiB", retry_for=60)
        calm = eventually(
            lambda: (got := self.metrics())['holdfast_verdict{verdict="safe"}'] == "1" and got
        )
        calm.update({name: 0 for name in calm if name.startswith("holdfast_node_slow")})
        self.assert_alerts(calm, [])
        of_blocks = {"lost": "DataLost", "unavailable": "Unavailable", "degraded": "NotRepaired"}
        for verdict, alert in of_blocks.items():
            self.assert_alerts({**calm, f'holdfast_verdict{{verdict="{verdict}"}}': 1}, [alert])

        self.fill(store)
        self.start_program(READER)
        full = eventually(lambda: "holdfast_hot_key_ratio" in str(got := self.metrics()) and got)
        (refused,) = (name for name in full if re.match(r'\w+errors_total.*node0.*"full"', name))
        self.assertEqual(full[refused], "1")
        written = full[refused.replace("errors", "call_bytes").replace("full", "write")]
        self.assertEqual(int(written), 20_000 * len(list(store.scan())))
        slow = next(name for name in full if name.startswith("holdfast_node_slow"))
        for name in (
            "ranges_lost",
            "ranges_unavailable",
            "ranges_missing_copies",
            "snapshots_overdue",
        ):
            self.assertIn(f"holdfast_{name}", full)
            full[f"holdfast_{name}"] = 1
        self.assert_alerts(
            {**full, slow: 1},
            re.findall(r"alert: Holdfast(\w+)", RULES.read_text()),
            {refused: 5, "holdfast_report_timestamp_seconds": 0},
        )
        names = {name.split("{")[0] for name in calm}
        self.assertLessEqual(set(re.findall(r"holdfast_\w+", RULES.read_text())), names)

    def test_du_scan_and_get_read_a_snapshot_and_show_only_the_users_names(self):
        store = self.open(retry_for=60)
        store.put_many([("run/a/1", bytes(100_000)), ("run/b", b"b")])
        store.log("run/out").append(b"record")
        next(store.ledger("tasks", 5)).finish(b"done")
        store.snapshot(self.scratch / "saved").wait()
        questions = (["du"], ["du", "run/"], ["du", "tasks"], ["scan"], ["get", "run/b"])
        live = [sorted(self.command(*words).splitlines()) for words in questions]
        self.assertNotIn("holdfast1", str(live))
        self.assertEqual(live[3:], [["run/a/1", "run/b"], ["b"]])
        prefixes = {row["prefix"] for row in self.report("du", "run/")["prefixes"]}
        self.assertEqual(prefixes, {"run/", "run/a/", "run/out"})
        self.command("erase", "--prefix", "run/")
        for words, answer in zip(questions, live):
            saved = shell(HOLDFAST, *words, "--snapshot", self.scratch / "saved")
            self.assertEqual(sorted(saved.splitlines()), answer)
        self.assertIn("path is empty", self.command("du", "--snapshot", "", code=1))
        max(self.scratch.glob("saved/range-*"), key=lambda path: path.stat().st_size).write_text("")
        for name in ("du", "scan"):
            self.assertIn(
                "damaged", self.command(name, "--snapshot", self.scratch / "saved", code=1)
            )
