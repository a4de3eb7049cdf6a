"""The reference pages' commands, outputs and links, against the product."""

import re
import signal
import unittest

import holdfast
from jobs import BUILD, HOLDFAST, SOURCE, JobTest, blocks, dead_links, script_with, shell

STAY = "import holdfast; store = holdfast.open(); print('open'); store.wait('end', timeout=None)"
PAGES = [*SOURCE.glob("*.md"), *SOURCE.glob("docs/**/*.md"), *SOURCE.glob("examples/*/*.md")]


def sessions(page):
    """The command and the output of each console block."""
    return [block.removeprefix("$ ").split("\n", 1) for block in blocks(page, "console")]


def labels(report):
    return re.findall(r"^[a-z]+(?=  )", report, re.M)


class Examples(JobTest):
    def type(self, script, smaller=None, **options):
        """Runs a page's commands. `smaller` replaces the figures that would take too long."""
        for large, small in (smaller or {}).items():
            self.assertIn(large, script)
            script = script.replace(large, small)
        env = {"HOLDFAST_DIR": self.scratch}
        script = f"PATH={BUILD}/bin:$PATH; {script}"
        return shell("bash", "-ec", script, cwd=self.scratch, env=env, **options)

    def test_command(self):
        store = self.open()
        (self.scratch / "block.bin").write_bytes(b"\0block")
        self.assertIn("task/12\n", self.type("".join(blocks("command.md", "sh"))))
        self.assertEqual((self.scratch / "block.bin").read_bytes(), b"\0block")
        self.assertEqual(store.get("go").value, b"yes")
        self.assertIn("holdfast_job_ranks 6\n", (self.scratch / "holdfast.prom").read_text())
        for command, shown in sessions("command.md"):
            # An idle job has no latency to report.
            self.assertEqual(labels(self.type(command)), labels(shown.split("\nlatency")[0]))

    def test_recovery(self):
        self.size = 3
        ranks = [self.start_rank(rank, STAY, NODE=f"n{rank}") for rank in range(3)]
        for process in ranks:
            self.assertEqual(process.stdout.readline(), "open\n")
        for process in ranks[:2]:
            process.send_signal(signal.SIGSTOP)
        for process in ranks[:2]:
            process.kill()
            process.wait()
        ((command, shown),) = sessions("recovery.md")
        self.assertEqual(self.type(command), shown)

    def test_snapshots(self):
        lines = "".join(blocks("snapshots.md", "python"))
        exec(lines.replace("/scratch/run7", str(self.scratch)), {"store": self.open()})
        self.assertTrue((self.scratch / "step-1200/manifest").exists())
        self.assertTrue((self.scratch / "cycle-7/manifest").exists())

    def test_snapshot_speed(self):
        script = script_with("performance.md", "snapshot_bench")
        self.type(script, {"4000000": "4000", "/tmp/": "", "build/bin/": ""})
        self.assertTrue((self.scratch / "saved/manifest").exists())

    def test_overload(self):
        script = script_with("performance.md", "overload sweep")
        cases = self.type(script.strip() + " --list", {"bench/": f"{SOURCE}/bench/"})
        self.assertIn("burst link=100m", cases)

    def test_topology(self):
        ((command, shown),) = sessions("topology.md")
        self.assertEqual(self.type(command)[: len(shown)], shown)
        (self.scratch / "hosts").write_text(*blocks("topology.md", "text"))
        self.assertIn("nodes 138, domains 3", self.type("holdfast plan --topology hosts"))

    def test_testing(self):
        script = blocks("contributing/testing.md", "sh")[0]
        self.assertIn("key/00000000", self.type(script, {"1..100000": "1..3"}))

    def test_tidewater(self):
        (script,) = blocks("../examples/tidewater/README.md", "sh")
        self.assertIn("depth of", self.type(script, {"16 60": "4 2"}))

    def test_history_as_json(self):
        (history,) = blocks("contributing/chaos.md", "json")
        (self.scratch / "own.jsonl").write_text(history)
        self.type("holdfast check own.jsonl", code=1)  # The get misses an acknowledged put.
        (self.scratch / "own.jsonl").write_text(history.splitlines()[0])
        self.type("holdfast check own.jsonl")

    def test_every_option_on_every_page_exists(self):
        """This also covers the commands that are too long or too large to run here."""
        names = [
            "sim overload",
            "sim noise",
            *re.findall(r"^  ([a-z]+)  ", shell(HOLDFAST, "--help"), re.M),
        ]
        helps = {name: shell(HOLDFAST, *name.split(), "--help") for name in names}
        uses = [
            (page.name, name, option)
            for page in [*PAGES, *SOURCE.glob("journal/*-0.4.0.md")]
            for name, rest in re.findall(
                rf"holdfast ({'|'.join(helps)}) ([^`|;#\n]*)", page.read_text().replace("\\\n", "")
            )
            for option in re.findall(r"--[\w-]+", rest.split(" -- ")[0])
        ]
        self.assertGreater(len(uses), 30)
        self.assertEqual([u for u in uses if not re.search(rf"{u[2]}(?![\w-])", helps[u[1]])], [])

    def test_a_mistyped_command_is_one_line_and_exit_code_1(self):
        for words, advice in {
            "": "holdfast --help",
            "stats": 'no subcommand "stats"',
            "get": "holdfast get --help",
            "put k v --if-version -1": "--if-version",
        }.items():
            self.assertRegex(
                self.type(f"holdfast {words}", code=1), rf"\Aholdfast: .*{advice}.*\n\Z"
            )
        self.assertIn("HOLDFAST_DIR", self.type("unset HOLDFAST_DIR; holdfast status", code=1))
        self.assertEqual(self.type("holdfast --version"), f"{holdfast.__version__}\n")


class Links(unittest.TestCase):
    def test_every_link_leads_to_a_file_and_a_heading(self):
        self.assertEqual(dead_links([*PAGES, *SOURCE.glob("journal/*.md")]), [])
