"""At 2.4 times a simulated job's capacity, a repeated call takes over 4 s to be served."""

import json
import os
import subprocess
import sys

LIMIT = 4
LOAD = """--nodes 16 --ranks-per-node 8 --gigabits 0.1 --packets 1000 --queue-ms 200 --value-bytes 128
    --get-share 0.8 --skew 1 --light-calls 1 --probes 1 --warm-up 5 --seconds 20"""
CONTROL = "--control" in sys.argv

command = [
    os.environ["HOLDFAST_BUILD"] + "/bin/holdfast",
    "sim",
    "overload",
    "--json",
    *LOAD.split(),
]
command += ["--rate", "1000" if CONTROL else "15000"]
runs = [
    subprocess.Popen([*command, "--seed", str(seed)], stdout=subprocess.PIPE)
    for seed in range(1, 9)
]
reports = [json.loads(run.communicate()[0]) for run in runs]
longest = [report["probes"]["longest_s"] for report in reports]
print("the longest repeated call of seeds 1 to 8, in seconds:", longest)
assert CONTROL or all(each["flood"]["unavailable"] > each["flood"]["done"] for each in reports)
sys.exit(1 if max(longest) >= LIMIT else 0)
