"""Runs the manual's examples as they are written, and checks what they print."""

import re
import sys

from jobs import BUILD, SOURCE, PageTest, blocks, run_job, shell

SUM = "has every block: sum 15"
# Rank 1 dies holding a claim. Rank 2 is paused with one until it has been taken over.
FAULTY_LEDGER = """
import os, subprocess, ledger
def compute(task):
    ledger.compute = lambda task: task * task
    if os.environ["HOLDFAST_RANK"] == "1":
        os.kill(os.getpid(), 9)
    if os.environ["HOLDFAST_RANK"] == "2":
        subprocess.run(f"kill -STOP {os.getpid()}; sleep 3; kill -CONT {os.getpid()}", shell=True)
    return task * task
ledger.compute = compute
ledger.main()
"""


class Pages(PageTest):
    def test_readme(self):
        (program,) = blocks("../README.md", "python")
        self.assertEqual(run_job(sys.executable, "-c", program).count("b'state'"), 6)

    def test_quick_start(self):
        output = self.follow("quickstart.md")
        self.assertIn("hello from rank 5", output)
        self.assertIn("rank 0 is gone, and left b'a day of work'", output)
        self.assertEqual(output.count("restored"), 3)
        self.assertEqual(output.count("b'a day of work'"), 4)
        self.assert_ring(output, jobs=3)

    def test_api(self):
        (program,) = blocks("api.md", "python")
        run_job(sys.executable, "-c", program)

    def test_the_example_in_the_cpp_header(self):
        header = (SOURCE / "include/holdfast/store.h").read_text()
        lines = "".join(re.findall(r"^//   (.*\n)", header, re.M))
        (self.scratch / "main.cpp").write_text(
            '#include <iostream>\n#include "holdfast/store.h"\n'
            "void use(std::string_view value, uint64_t) { std::cout << value; }\n"
            f'int main() {{ std::string block = "a block";\n{lines}}}\n'
        )
        library = f"-L{BUILD}/lib", f"-Wl,-rpath,{BUILD}/lib", "-lholdfast"
        shell("c++", "-std=c++20", f"-I{SOURCE}/include", "main.cpp", *library, cwd=self.scratch)
        self.assertEqual(run_job(self.scratch / "a.out").count("a block"), 6)

    def test_every_page_with_an_example_has_a_test(self):
        tests = "".join(path.read_text() for path in SOURCE.glob("tests/users/test_*.py"))
        for page in SOURCE.glob("docs/*.md"):
            if blocks(page.name, "(?:sh|python|console|json)"):
                self.assertIn(f'"{page.name}"', tests)

    def test_launchers(self):
        output = self.follow("launchers.md")
        self.assertEqual(output.count(SUM), 5 + 3 + 5 + 5, output)
        self.assert_ring(output, ranks=3)

    def assert_ledger(self, output, ranks):
        finished = sorted(map(int, re.findall(r"finished task (\d+)", output)))
        self.assertEqual(finished, list(range(100)))
        self.assertEqual(output.count(f"add up to {sum(t * t for t in finished)}"), ranks)

    def test_ledger(self):
        self.assert_ledger(self.follow("ledger.md"), ranks=6)

    def test_ledger_with_a_death_and_a_pause(self):
        output = run_job(sys.executable, "-Bc", FAULTY_LEDGER, cwd=SOURCE / "examples/python")
        self.assertIn("rank 1 died", output)
        self.assert_ledger(output, ranks=5)

    def test_settings_are_all_listed(self):
        page = (SOURCE / "docs/settings.md").read_text()
        code = (SOURCE / "src/client/options.cpp").read_text()
        read = {name.upper() for name in re.findall(r'sources\s*\.(?:text|number)\("(\w+)"', code)}
        self.assertEqual(set(re.findall(r"HOLDFAST_(\w+)", page)), read)
