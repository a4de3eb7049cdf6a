"""The examples and snapshots of each earlier release give the same results with this build.

It builds the releases from the git history, into build/releases, so it is not among ctest's tests:

    PYTHONPATH=build/python /usr/bin/python3 tests/users/earlier_releases.py
"""

import sys
import unittest

from jobs import BUILD, MPI_ON_LOOPBACK, SOURCE, Test, run_job, shell

COMPILERS = {".c": ["mpicc.mpich"], ".cpp": ["g++", "-std=c++20"], ".f90": ["mpif90.mpich"]}
MPIEXEC = ["mpiexec.mpich", "-disable-auto-cleanup", "-n"]
OUTLIVE = ["sh", "-c", 'trap "" USR1; "$@"; exit $?', "-"]
SAVE = """
import holdfast, sys
with holdfast.open() as store:
    if store.rank == 0:
        for n in range(3000):
            value = bytes([n % 251]) * (n if n % 1000 else 3000 * n)
            store.put(bytes([n % 256]) + b"/%d" % n, value)
        store.erase(b"\\5/5")
        store.add("counter", -7)
        store.snapshot(sys.argv[1]).wait()
"""
LIST = """
import hashlib, holdfast
with holdfast.open() as store:
    if store.rank == 0:
        for key in sorted(store.scan(b"")):
            item = store.get(key)
            print("key", key, item.version, hashlib.sha256(item.value).hexdigest())
"""


def environment(build):
    paths = {"LD_LIBRARY_PATH": build / "lib", "PYTHONPATH": build / "python"}
    # Unbuffered, Python writes a line and its end apart, and the ranks' lines mix.
    return {**MPI_ON_LOOPBACK, **paths, "HOLDFAST_LOG": "off", "PYTHONUNBUFFERED": ""}


def job(build, *command, nodes=6, **variables):
    env = {**environment(build), **variables}
    return run_job(*command, nodes=nodes, launcher=build / "bin/holdfast", env=env)


def lines_with(words, output):
    return sorted(line for line in output.splitlines() if words in line)


class Release:
    # Examples that put several parts without `resume`. They are refused, as the changelog says.
    lacking_resume = ()

    @classmethod
    def setUpClass(cls):
        cls.source = BUILD / "releases" / cls.commit
        cls.build = cls.source / "build"
        if not cls.source.exists():
            cls.source.mkdir(parents=True)
            shell("sh", "-c", f'git archive {cls.commit} | tar -xC "$0"', cls.source, cwd=SOURCE)
        shell("cmake", "-Bbuild", "-GNinja", "-DHOLDFAST_TESTS=OFF", cwd=cls.source)
        shell("cmake", "--build", cls.build, timeout=3600)

    def compile(self, pattern, source, build):
        files = sorted(self.source.glob("examples/" + pattern))
        fortran = files[0].suffix == ".f90"
        needs_module = fortran and 'include "holdfast_mpi.f90"' not in files[0].read_text()
        program = self.scratch / ("rebuilt" if build == BUILD else "as-it-was")
        shell(
            *COMPILERS[files[0].suffix],
            *["-O1", f"-I{source}/include", f"-I{build}/fortran", "-o", program],
            *[source / "bindings/fortran/holdfast_mpi.f90"] * needs_module,
            *files,
            *[f"-L{build}/lib", *["-lholdfast_fortran"] * fortran, "-lholdfast"],
            cwd=self.scratch,
        )
        return program

    def assert_same(self, pattern, words, run=job):
        """Compares the lines that have `words`: as released, with this library, and rebuilt."""
        if not list(self.source.glob("examples/" + pattern)):
            self.skipTest("the release has no such example")
        if pattern.endswith(".py"):
            old = [sys.executable, "-B", self.source / "examples" / pattern]
            programs = [old]
        else:
            old = [self.compile(pattern, self.source, self.build)]
            programs = [old, [self.compile(pattern, SOURCE, BUILD)]]
            self.assertIn(f"{BUILD}/lib/libholdfast.so", shell("ldd", *old, env=environment(BUILD)))
        expected = lines_with(words, output := run(self.build, *old))
        self.assertTrue(expected, output)
        for program in programs:
            output = run(BUILD, *program)
            if pattern in self.lacking_resume:
                self.assertIn("each writer must resume before it puts", output)
            else:
                self.assertEqual(lines_with(words, output), expected, output)

    def test_rings(self):
        for pattern in ("c/ring.c", "cpp/ring.cpp", "fortran/ring.f90", "python/ring.py"):
            with self.subTest(pattern):
                self.assert_same(pattern, " read ")

    def test_ledger(self):
        self.assert_same("python/ledger.py", "add up to")

    def test_ensembles(self):
        for pattern in ("python/ensemble.py", "fortran/ensemble.f90"):
            with self.subTest(pattern):
                self.assert_same(pattern, "sum")

    def test_tidewater(self):
        self.assert_same("tidewater/*.cpp", "forecast", lambda *words: job(*words, 6, 10))

    def test_mpi_jobs_that_lose_a_rank(self):
        def run(build, program):
            return shell(*MPIEXEC, 6, *OUTLIVE, program, code=None, env=environment(build))

        for pattern in ("mpi/survive.c", "mpi/survive.f90"):
            with self.subTest(pattern):
                self.assert_same(pattern, "has every block", run)

    def test_a_member_that_is_started_twice(self):
        def run(build, program):
            member = f"env -u HOLDFAST_RANK HOLDFAST_MEMBER=0 {' '.join(MPIEXEC)} 4 {program}"
            script = (
                "import holdfast, os\nwith holdfast.open() as store:\n"
                f"    if store.rank == 0: os.system('{member} 5 0 && {member} 9 0')"
            )
            return job(build, sys.executable, "-c", script)

        self.assert_same("slurm/member.f90", "member 0", run)

    def test_snapshot(self):
        saved = self.scratch / "saved"
        job(self.build, sys.executable, "-c", SAVE, saved)
        expected = job(self.build, sys.executable, "-c", LIST, HOLDFAST_RESTORE=saved)
        got = job(BUILD, sys.executable, "-c", LIST, nodes=5, HOLDFAST_RESTORE=saved)
        self.assertEqual(len(lines_with("key b", expected)), 3000)
        self.assertEqual(lines_with("key b", got), lines_with("key b", expected))


class First(Release, Test):
    commit = "ebc0968"


class Second(Release, Test):
    commit = "b7aa303"


class Third(Release, Test):
    commit = "e3f1ec6"
    lacking_resume = ("mpi/survive.f90", "slurm/member.f90")


class Fourth(Release, Test):
    commit = "b9d89b05"


class Fifth(Release, Test):
    commit = "1a94ae0c"


class Sixth(Release, Test):
    commit = "3d83c52e"


class Seventh(Release, Test):
    commit = "f119590d"


if __name__ == "__main__":
    unittest.main()
