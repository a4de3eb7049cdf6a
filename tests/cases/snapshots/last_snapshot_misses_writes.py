"""The job's last snapshot lacks acknowledged writes, though every rank closed well and the exit
code is 0.
"""

import glob
import os
import subprocess
import sys
import tempfile
import time

import holdfast

BUILD = os.path.abspath(os.environ.get("HOLDFAST_BUILD", "build"))
CONTROL, TOOL = "--control" in sys.argv, BUILD + "/bin/holdfast"
RANK = f"""
import itertools, json, os, resource, subprocess, time, holdfast
def holders(key): return [h["rank"] for h in json.loads(subprocess.check_output([{TOOL!r}, "locate", key, "--json"]))["holders"]]
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
with holdfast.open(retry_for=30) as store:
    if os.environ["HOLDFAST_RESTARTS"] == "0":
        if store.rank == 0:  # The bulk of the data is in ranges that rank 3 does not hold.
            keys = (key for key in map("block/{{}}".format, itertools.count()) if 3 not in holders(key))
            for key in itertools.islice(keys, 32): store.put(key, bytes(16 << 20))
        store.barrier("filled")
        if store.rank == 3: time.sleep(1); os.abort()
        if {CONTROL}: store.wait("result/3", 0, timeout=60)
    store.put(f"result/{{store.rank}}", b"x"); os.write(1, f"result/{{store.rank}}\\n".encode())
"""


def attempt(root):
    env = {
        **os.environ,
        "PYTHONPATH": BUILD + "/python",
        "HOLDFAST_SNAPSHOT_DIR": root + "/saved",
        "HOLDFAST_DIR": root + "/job",
    }
    run = [TOOL, "run", "--quiet", "--nodes", "6"]
    if "--guest" not in sys.argv:
        job = subprocess.run(
            [*run, "--respawn", "--", sys.executable, "-B", "-c", RANK],
            env=env,
            stdout=subprocess.PIPE,
            text=True,
            timeout=100,
        )
        acknowledged = job.stdout.split()
    else:
        job, acknowledged = subprocess.Popen([*run, "--", TOOL, "serve"], env=env), []
        with holdfast.attach(dir=root + "/job", timeout=30, retry_for=30) as store:
            for n in range(300):
                store.put(f"block/{n}", bytes(1 << 20))
            subprocess.run([TOOL, "serve", "--stop"], env=env, check=True) if not CONTROL else None
            try:
                for n in range(200):
                    store.put(f"result/{n}", b"x")
                    acknowledged.append(f"result/{n}")
                    time.sleep(0.01)
            except holdfast.Error:
                pass
        if CONTROL:
            subprocess.run([TOOL, "serve", "--stop"], env=env, check=True)
        job.wait(100)
    if job.returncode != 0:
        sys.exit(2)
    with holdfast.open_snapshot(max(glob.glob(root + "/saved/snapshot-??????"))) as saved:
        missing = [key for key in acknowledged if key not in saved]
    print(
        f"exit code 0; {len(acknowledged)} results acknowledged; not in the last snapshot: {len(missing)} {missing[:3]}"
    )
    return missing


for _ in range(1 if CONTROL else 3):
    with tempfile.TemporaryDirectory() as root:
        if attempt(root):
            print("FAULT: the last snapshot lacks acknowledged writes")
            sys.exit(1)
print("no fault")
