"""Hosts n0, n1 and so on, which share only files, under stand-ins for ssh, PBS or Flux.

The stand-ins kill as OpenPBS 23.06 and flux-core 0.92 were seen to (journal/launch-without-slurm.md).
"""

import contextlib
import json
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

import site_commands
from machines import Machines
from place import BUILD, Place, until

OUTLIVES_FIRST_HOST = {"pbs": 70, "flux": site_commands.FLUX_NOTICES_AFTER}
PBS_KILL_DELAY = 10
COMMANDS = {"ssh": ["ssh"], "pbs": ["pbs_tmrsh", "qstat"], "flux": ["flux"]}
STAND_IN = f"{sys.executable} -BS {site_commands.__file__}"
COUNT = f"env HOLDFAST_RETRY_FOR=120 $PYTHON {Path(__file__).with_name('counting.py')}"


def starts_of(rank, output):
    """The steps after which that rank of COUNT has started."""
    return [int(step) for step in re.findall(rf"rank {rank} starts after (\d+)", output)]


class Site(Place):
    def boot(self, system, hosts):
        self.system, self.folder, self.scripts = system, Path(self.root), 0
        self.machines, self.daemons = Machines(None), {}
        self.names = [f"n{number}" for number in range(hosts)]
        for name in self.names:
            self.machines.add(name)
        known = "".join(f"{self.machines.ip(name)} {name}\n" for name in self.names)
        self.write("hosts", "127.0.0.1 localhost\n" + known)
        self.write("nodefile", "\n".join(self.names))
        for command in COMMANDS[system]:
            self.write(f"bin/{command}", f'#!/bin/sh\nexec {STAND_IN} {command} "$@"\n')
        self.write("bin/mpiexec", '#!/bin/sh\nexec mpiexec.mpich "$@"\n')
        env = {"PATH": f"{self.root}/bin:/usr/bin:/bin", "STAND_IN_JOB": f"{self.root}/job.json"}
        for name in self.names:
            private = (
                "setpriv --pdeathsig KILL unshare --uts --pid --fork --kill-child --mount-proc"
            )
            start = f"hostname {name} && mount --bind hosts /etc/hosts && exec {STAND_IN} serve"
            command = [*self.machines.inside(name), *private.split(), "sh", "-c", start]
            self.daemons[name] = subprocess.Popen(command, cwd=self.root, env=env)
            self.all.append(self.daemons[name])
        for name in self.names:
            until(lambda name=name: self.machines.hosts[name].sh("ss", "-Hltn"), "a host's daemon")
        self.via = f"--via {system}" + " --hostfile nodefile" * (system == "ssh")

    def write(self, name, text):
        path = self.folder / name
        path.parent.mkdir(exist_ok=True)
        path.write_text(text)
        path.chmod(0o755)

    def read(self, pattern):
        return "".join(
            path.read_text(errors="replace") for path in sorted(self.folder.glob(pattern))
        )

    def submit(self, script, limit=0, tolerates=True):
        """Runs it on the first host that is on, as a new batch job. $VIA has the options for this site."""
        self.scripts += 1
        self.log = f"script-{self.scripts}.out"
        first = next(iter(self.daemons))
        self.write("nodefile", "\n".join(self.daemons))
        variables = {
            "ssh": {},
            "pbs": {"PBS_JOBID": f"{self.scripts}.server", "PBS_NODEFILE": f"{self.root}/nodefile"},
            "flux": {"FLUX_ENCLOSING_ID": f"f{self.scripts}"},
        }[self.system]
        job = {"began": time.time(), "limit": limit, "tolerates": tolerates, "first": first}
        self.write(
            "job.json", json.dumps({**job, "hosts": len(self.names), "variables": variables})
        )
        self.first, self.ends_at = first, time.time() + (limit or 1e9)
        self.write(
            name := f"script-{self.scripts}",
            f"""#!/bin/bash
            cd {self.root}; exec >{self.log} 2>&1
            export PATH={BUILD}/bin:$PATH PYTHONPATH={BUILD}/python PYTHON={sys.executable} VIA='{self.via}'
            export PYTHONDONTWRITEBYTECODE=1 HOLDFAST_MEMORY=1GiB UCX_TLS=tcp,self
            {script}""",
        )
        self.script = subprocess.Popen(
            [*STAND_IN.split(), "script", self.machines.ip(first), f"{self.root}/{name}"]
        )
        self.all.append(self.script)

    def run(self, host, command):
        words = ["bash", "-c", f"cd {self.root}; PATH={BUILD}/bin:$PATH; {command}"]
        return site_commands.ask(self.machines.ip(host), words=words)

    def power_off(self, host):
        self.machines.cut(host)
        self.daemons.pop(host).kill()
        if self.system != "ssh" and host == self.first:
            self.ends_at = min(self.ends_at, time.time() + OUTLIVES_FIRST_HOST[self.system])

    def cancel(self):
        self.ends_at = 0

    def kill_job(self, delay=PBS_KILL_DELAY):
        """Only PBS gives notice, and only on the first host."""
        if self.system == "pbs" and self.first in self.daemons and not self.has_script_ended():
            site_commands.ask(self.machines.ip(self.first), number=signal.SIGTERM)
            with contextlib.suppress(subprocess.TimeoutExpired):
                self.script.wait(delay)
        for host in self.daemons:
            site_commands.ask(self.machines.ip(host), number=signal.SIGKILL)

    def await_text(self, text, pattern=None, seconds=120):
        until(lambda: time.sleep(0.1) or text in self.read(pattern or self.log), text, seconds)

    def has_script_ended(self):
        """A host that loses power may still close its connection to this process."""
        return self.first in self.daemons and self.script.poll() is not None

    def finish(self, seconds=150):
        """Waits until the script has ended or the job is killed. Gives the script's exit code, if it has one."""
        try:
            until(
                lambda: self.has_script_ended() or time.time() > self.ends_at,
                "the end",
                seconds,
            )
            if self.system != "ssh":
                self.kill_job()
            return self.script.poll()
        finally:
            print(
                f"--- {self.log}, exit code {self.script.poll()}\n{self.read(self.log)}", flush=True
            )

    def play_script(self, script, **job):
        """Gives the exit code and the output."""
        self.submit(script, **job)
        return self.finish(), self.read(self.log)

    def kill_all(self):
        print(f"--- launch.out\n{self.read('holdfast-*/launch.out')}")
        super().kill_all()
