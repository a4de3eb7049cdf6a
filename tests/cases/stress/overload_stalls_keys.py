"""In an overloaded job keys stall for over 30 s."""

# Expected to fail: bug 114.

import json
import os
import subprocess
import sys


def main():
    build = os.path.abspath(os.environ.get("HOLDFAST_BUILD", "build"))
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:])
    rate = "1" if "--control" in sys.argv else "800"
    done = subprocess.run(
        [
            build + "/bin/holdfast",
            "chaos",
            "--loopback",
            "--quiet",
            "--json",
            "--nodes",
            "32",
            "--ranks-per-node",
            "8",
            "--nodes-per-domain",
            "8",
            "--rate",
            rate,
            "--probe-rate",
            "0.5" if rate == "1" else "20",
            "--ledger",
            "200",
            "--blocks",
            "16MiB",
            "--largest-block",
            "1MiB",
            "--seconds",
            "48",
            "--fault",
            "kill:random=1@4",
        ],
        stdout=subprocess.PIPE,
        text=True,
    )
    try:
        report = json.loads(done.stdout)
    except ValueError:
        return 2
    print(
        {
            name: report[name]
            for name in (
                "kept",
                "slowest_call_ms",
                "slowest_unstarved_ms",
                "stall_ms",
                "calls_per_second",
                "healthy_suspensions",
                "calls_checked",
            )
        }
    )
    assert all(report["kept"][promise] for promise in ("P1", "P2", "P3")), "an answer was wrong"
    fault = report["stall_ms"] > 30000
    print("FAULT: keys stalled for over 30 s" if fault else "no fault")
    return int(fault)


sys.exit(main())
