"""All servers of an ensemble die, and cannot resume, as there is no snapshot. They end for good, but the job never fails: its members wait on, with `--hung-after` too, and `status --members` calls them "running".

It holds its nodes until the time limit, and under ssh for ever. The members wait as the guide's analyst does, with `timeout=None`. It is the same under Slurm (`--slurm`).

In the control the job has a snapshot to resume from.
"""

# Needs: root.

import sys
import time

import slurm
from place import CONTROL
from site_without_slurm import Site

MEMBER = """
import os, holdfast
with holdfast.attach(retry_for=5) as store:
    if os.environ["HOLDFAST_RESTARTS"] == "0":
        open("waits-" + os.environ["HOLDFAST_MEMBER"], "w").close()
        store.wait_version("forecast", timeout=None)
"""
SETTINGS = f"export HOLDFAST_TIMEOUT=10 HOLDFAST_SNAPSHOT_DIR=$PWD/saved {'HOLDFAST_SNAPSHOT_EVERY=1' * CONTROL}"
OPTIONS = "--hung-after 5 --members 3 $PYTHON member.py"
KILL = "kill -KILL $(pgrep -f 'holdfast serv[e]$')"
FAULT = "40 s after its servers had ended for good, the job still ran"


def scenario(site):
    site.boot("ssh", 3)
    site.write("member.py", MEMBER)
    site.submit(f"{SETTINGS}; holdfast launch $VIA --job lab {OPTIONS}")
    site.run("n0", "until [ -e waits-0 -a -e waits-1 -a -e waits-2 ]; do sleep 0.1; done; sleep 2")
    for host in site.names:
        site.run(host, KILL)
    end = time.time() + 40
    while time.time() < end and not site.has_script_ended():
        time.sleep(0.1)
    print(site.read(site.log), site.tool("status", "--members", dir=f"{site.root}/holdfast-lab")[1])
    if not site.has_script_ended():
        return FAULT
    return (site.script.poll() == 0) != CONTROL and f"the exit code is {site.script.poll()}"


if "--slurm" not in sys.argv:
    Site.play(scenario)
output = slurm.play(
    f"""{SETTINGS}; sbatch --nodes=3 --ntasks-per-node=1 job.sbatch {OPTIONS}
    await test -e waits-0 -a -e waits-1 -a -e waits-2; sleep 2; {KILL}
    for second in $(seq 40); do job_has_ended || sleep 1; done
    job_has_ended || {{ echo STILL RUNS; scancel 1; }}""",
    {"member.py": MEMBER},
)
print(output)
if "TIMED OUT" in output:
    slurm.give_up("the members did not start")
slurm.verdict(
    ("STILL RUNS" in output and FAULT)
    or (("ExitCode=0:0" in output) != CONTROL and "the job has the wrong exit code")
)
