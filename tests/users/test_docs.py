"""Runs the manual's examples as they are written, and checks what they print."""

import re
import sys

from jobs import LIBRARY, SOURCE, PageTest, blocks, run_job, shell

SUM = "has every block: sum 15"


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
        shell("c++", "-std=c++20", "main.cpp", *LIBRARY, cwd=self.scratch)
        self.assertEqual(run_job(self.scratch / "a.out").count("a block"), 6)

    def test_every_page_with_an_example_has_a_test(self):
        scripts = *SOURCE.glob("tests/*/test_*.py"), *SOURCE.glob("tests/cases/*/*.py")
        tests = "".join(path.read_text() for path in scripts)
        for page in SOURCE.glob("docs/**/*.md"):
            name = page.relative_to(SOURCE / "docs")
            if blocks(name, "(?:sh|python|console|json)"):
                self.assertIn(f'"{name}"', tests)

    def test_launchers(self):
        output = self.follow("launchers.md")
        self.assertEqual(output.count(SUM), 5 + 3 + 5 + 5, output)
        self.assert_ring(output, ranks=3)

    def test_settings_are_all_listed(self):
        page = (SOURCE / "docs/settings.md").read_text()
        code = "".join(file.read_text() for file in (SOURCE / "src/client/config").glob("*.cpp"))
        read = {name.upper() for name in re.findall(r'sources\s*\.(?:text|number)\("(\w+)"', code)}
        self.assertEqual(set(re.findall(r"HOLDFAST_(\w+)", page)), read)
