"""With the memory setting that `holdfast plan` gives, some of the planned blocks end Full."""

import json
import os
import subprocess
import sys

import holdfast
from job import BUILD, run

TOOL, SHAPE = BUILD + "/bin/holdfast", ["--nodes", "64", "--nodes-per-domain", "1"]
SIZE = 16 << 10 if "--control" in sys.argv else 256 << 10
COUNT = 64 * 31 * (256 << 10) // SIZE


def scenario(job):
    plan = subprocess.check_output(
        [TOOL, "plan", *SHAPE, "--data", str(COUNT * (SIZE + 12)), "--json"]
    )
    memory = f"{json.loads(plan)['memory_setting_mib']}MiB"
    servers = subprocess.Popen(
        [TOOL, "run", "--quiet", "--dir", job.dir, *SHAPE, "--", TOOL, "serve"],
        env={**os.environ, "HOLDFAST_MEMORY": memory, "HOLDFAST_LOG": "off"},
    )
    try:
        with holdfast.attach(dir=job.dir, timeout=60, retry_for=30) as store:
            full, step = 0, (1 << 20) // SIZE
            for first in range(0, COUNT, step):
                results = store.put_many(
                    [(f"block/{n:06}", bytes(SIZE)) for n in range(first, first + step)]
                )
                full += sum(isinstance(result, holdfast.Full) for result in results)
    finally:
        servers.terminate()
        servers.wait()
    return (
        full
        and f"with plan's HOLDFAST_MEMORY={memory} and no fault, {full} of the {COUNT} planned blocks ended Full"
    )


run(scenario)
