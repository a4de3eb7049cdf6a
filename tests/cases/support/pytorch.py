"""Programs that run under the Python of CASES_TORCH_PATH, as guests of a job."""

import contextlib
import os
import re
import signal
import subprocess
import textwrap

from place import BUILD

PREFIX = os.environ["CASES_TORCH_PATH"]
with open(os.path.join(os.path.dirname(__file__), "../../../docs", "pytorch.md")) as page:
    TRAINING_IN_MANUAL, TENSORS_IN_MANUAL = re.findall(r"(?ms)^```python\n(.*?)^```", page.read())
# While a device mesh exists, gloo's threads outlive their group. One that frees a tensor while Python
# ends aborts the process, also in a program without Holdfast (journal/pytorch.md).
END = """
dist.destroy_process_group()
import os
os._exit(0)
"""


class Program:
    """Its output goes to a file. `kill` ends its children too, which have sessions of their own."""

    def __init__(self, job, name, code, launcher=(), prefix=(), **variables):
        self.script, self.log = f"{job.root}/{name}.py", f"{job.root}/{name}.log"
        with open(self.script, "w") as file:
            file.write(textwrap.dedent(code))
        env = {
            **job.env(retry_for=60, log="off"),
            "PYTHONPATH": BUILD + "/python",
            "LD_PRELOAD": PREFIX + "/lib/libstdc++.so.6",  # The build would load the system's.
            "OMP_NUM_THREADS": "1",
            "GLOO_SOCKET_IFNAME": "lo",
            **variables,
        }
        with open(self.log, "w") as log:
            command = [*prefix, PREFIX + "/bin/python", "-B", "-u", *launcher, self.script]
            self.process = subprocess.Popen(command, env=env, stdout=log, stderr=log)
        job.all.append(self)

    def output(self):
        with open(self.log) as log:
            return log.read()

    def failure(self, seconds=100):
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.process.wait(seconds)
        return (
            None
            if self.process.poll() == 0
            else f"exit code {self.process.poll()}:\n{self.output()}"
        )

    def kill(self):
        if self.process.poll() is not None:
            return
        found = subprocess.run(["pgrep", "-P", str(self.process.pid)], stdout=subprocess.PIPE)
        for each in self.process.pid, *map(int, found.stdout.split()):
            with contextlib.suppress(ProcessLookupError):
                os.kill(each, signal.SIGKILL)
        self.process.wait()


def torchrun(trainers, *options):
    return (
        "-m",
        "holdfast.torch",
        "--rdzv-backend=holdfast",
        f"--nproc-per-node={trainers}",
        *options,
    )
