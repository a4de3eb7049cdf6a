"""What every case has: the build, a temporary folder, the `holdfast` command and a verdict."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback

sys.dont_write_bytecode = True
BUILD = os.path.abspath(os.environ.get("HOLDFAST_BUILD", "build"))
HOLDFAST = BUILD + "/bin/holdfast"
CONTROL = "--control" in sys.argv
sys.path.insert(0, BUILD + "/python")


def environment(**settings):
    """This process's variables, with `settings` as the only HOLDFAST_ ones."""
    env = {k: v for k, v in os.environ.items() if not k.startswith("HOLDFAST_")}
    return {**env, **{"HOLDFAST_" + k.upper(): str(v) for k, v in settings.items()}}


def until(condition, what, seconds=60):
    end = time.time() + seconds
    while not (got := condition()):
        assert time.time() < end, f"timed out waiting for: {what}"
        time.sleep(0.005)
    return got


def give_up(why):
    print("could not be set up:", why)
    sys.exit(2)


def check_answers(wrong):
    """A wrong answer fails a case that looks for delays, whatever its marks are."""
    if wrong:
        print("WRONG ANSWERS:", wrong)
        sys.exit(3)


def verdict(fault):
    print(f"FAULT: {fault}" if fault else "no fault")
    sys.exit(1 if fault else 0)


class Place:
    """A temporary folder (`root`) with a job's directory (`dir`). `all` lists what to kill at the end."""

    def __init__(self):
        self.root = tempfile.mkdtemp(prefix="hf-case-")
        self.dir = self.root + "/job"
        self.all = []

    def env(self, **settings):
        return environment(**{"build": BUILD, "dir": self.dir, **settings})

    def tool(self, *arguments, prefix=(), **settings):
        """Runs `holdfast`, and gives its exit code and all that it printed."""
        done = subprocess.run(
            [*prefix, HOLDFAST, *arguments],
            env=self.env(**settings),
            capture_output=True,
            text=True,
            timeout=self.tool_seconds,
        )
        return done.returncode, (done.stdout + done.stderr).strip()

    tool_seconds = 60

    def report(self, *arguments, **settings):
        return json.loads(Place.tool(self, *arguments, "--json", **settings)[1])

    def status(self, dir=None):
        return self.report("status", "--interval", "0.2", dir=dir or self.dir)

    def locate(self, key, dir=None):
        return self.report("locate", key, dir=dir or self.dir)

    def holders(self, key, dir=None):
        return [holder["rank"] for holder in self.locate(key, dir)["holders"]]

    def until_safe(self, ranks_up, dir=None):
        for _ in range(100):
            s = self.status(dir)
            if s["verdict"] == "safe" and s["ranks"]["up"] == ranks_up:
                return s
            time.sleep(0.2)
        raise AssertionError(f"never safe: {s}")

    def kill_all(self):
        for process in self.all:
            process.kill()
        self.all = []

    @classmethod
    def play(cls, scenario):
        """Runs scenario(place), which gives the fault's description or nothing, and exits."""
        place = cls()
        try:
            fault = scenario(place)
        except Exception:
            traceback.print_exc()
            sys.exit(2)
        finally:
            place.kill_all()
            shutil.rmtree(place.root, ignore_errors=True)
        verdict(fault)
