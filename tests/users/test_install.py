"""Each installed form runs a job, away from the checkout and its build."""

import os
import re
import shutil
import subprocess
import sys
import tarfile
import unittest

from jobs import BUILD, SOURCE, PageTest, dead_links, run_job, shell

RING = SOURCE / "examples/python/ring.py"
RUNTIME = r"linux-vdso|ld-linux|lib(c|m|gcc_s|stdc\+\+|atomic)\.so"


class Install(PageTest):
    def assert_self_contained(self, folder):
        programs = [*folder.rglob("bin/holdfast"), *folder.rglob("_native*.so")]
        self.assertGreaterEqual(len(programs), 2)
        for line in shell("ldd", *programs).splitlines():
            self.assertTrue(str(folder) in line or re.search(RUNTIME, line), line)
        self.assert_no_relative_library_paths(folder)

    def assert_no_relative_library_paths(self, folder):
        """The loader would look there from the working directory. An empty path is one."""
        files = [*folder.rglob("bin/*"), *folder.rglob("*.so*")]
        sections = subprocess.run(["readelf", "--dynamic", *files], capture_output=True, text=True)
        lists = re.findall(r"Library r(?:un)?path: \[(.*)\]", sections.stdout)
        self.assertGreaterEqual(len(lists), 3)
        for path in ":".join(lists).split(":"):
            self.assertRegex(path, r"^(/|\$ORIGIN)")

    def assert_has_the_manual(self, prefix):
        manual = prefix / "share/doc/Holdfast"
        pages = [SOURCE / "README.md", SOURCE / "CHANGELOG.md", *SOURCE.glob("docs/*.md")]
        pages += SOURCE.glob("examples/*/*.md")
        self.assertEqual(dead_links(manual / page.relative_to(SOURCE) for page in pages), [])

    def test_the_page(self):
        # A Python job from the prefix, three through CMake, two through pkg-config, two static,
        # and one by pip.
        self.assert_ring(self.follow("install.md"), jobs=9)
        self.assert_self_contained(self.scratch / "holdfast")
        self.assert_has_the_manual(self.scratch / "holdfast")
        self.assert_self_contained(next(self.scratch.glob("venv/lib/*/site-packages/holdfast")))

        unpacked = self.scratch / "unpacked"
        shell("dpkg", "--extract", *self.scratch.glob("dist/*.deb"), unpacked)
        env = {"PYTHONPATH": unpacked / "usr/lib/python3/dist-packages"}
        launcher = unpacked / "usr/bin/holdfast"
        self.assert_ring(run_job(sys.executable, RING, launcher=launcher, env=env))
        self.assert_self_contained(unpacked)
        self.assert_has_the_manual(unpacked / "usr")

    def test_the_build_loads_nothing_from_the_working_directory(self):
        self.assert_no_relative_library_paths(BUILD)

    def test_only_the_c_api_is_exported(self):
        symbols = shell("nm", "--dynamic", "--defined-only", "-j", BUILD / "lib/libholdfast.so")
        static = shell("nm", "-g", "--defined-only", "-j", BUILD / "lib/libholdfast_static.a")
        self.assertEqual(static.split(), symbols.split())
        header = "".join(
            (SOURCE / "include/holdfast" / name).read_text()
            for name in ("holdfast.h", "binding.h", "ensemble.h", "checkpoints.h", "log.h")
        )
        declared = set(re.findall(r"API [^(]*\b(holdfast_\w+)\(", header))
        # The header now has a macro for this one, but programs that are already built call it.
        self.assertEqual(set(symbols.split()), declared | {"holdfast_default_options"})

    def test_a_wheel_that_would_lack_a_library_is_refused(self):
        prefix = self.scratch / "prefix"
        shell("cmake", "--install", BUILD, "--prefix", prefix)
        list_contents = (
            "import pathlib, sys, wheel_backend;"
            "print(*(name for name, _ in wheel_backend._contents(pathlib.Path(sys.argv[1]))))"
        )
        command = sys.executable, "-Bc", list_contents, prefix
        self.assertIn("/holdfast/libabsl_hash.so.", shell(*command, cwd=SOURCE / "packaging"))
        for library in prefix.glob("lib*/holdfast/libabsl_hash.*"):
            library.unlink()
        self.assertRegex(shell(*command, cwd=SOURCE / "packaging", code=1), "needs libabsl_hash")

    def test_an_sdist_makes_the_same_sdist(self):
        make = "import sys, wheel_backend; wheel_backend.build_sdist(sys.argv[1])"
        source, names = SOURCE, []
        for folder in self.scratch / "first", self.scratch / "second":
            shell(sys.executable, "-c", make, folder, cwd=source / "packaging")
            (archive,) = folder.iterdir()
            with tarfile.open(archive) as files:
                names.append(sorted(files.getnames()))
            shutil.unpack_archive(archive, folder)
            source = folder / archive.name.removesuffix(".tar.gz")
        self.assertEqual(*names)
        self.assertIn("Name: holdfast", (source / "PKG-INFO").read_text())

    @unittest.skipUnless(os.environ.get("HOLDFAST_TEST_FROM_GIT"), "it compiles everything again")
    def test_pip_builds_from_a_git_url(self):
        # It compiles sooner without optimization.
        venv, env = self.scratch / "venv", {"PYTHONPATH": "", "CMAKE_BUILD_TYPE": "None"}
        shell(sys.executable, "-m", "venv", venv)
        url = f"git+file://{SOURCE}"
        # On the cores that ctest reserves, so that it does not starve tests whose calls are timed.
        env["CMAKE_BUILD_PARALLEL_LEVEL"] = "4"
        shell(venv / "bin/pip", "install", "--no-index", url, env=env, timeout=1500)
        self.assert_ring(
            run_job(venv / "bin/python", RING, launcher=venv / "bin/holdfast", env=env)
        )
