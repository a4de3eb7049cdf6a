"""Among dozens of silent nodes, a `recover` with over 128 voters can time out. Simulated."""

# Expected to fail in some runs: bug 45.

import os
import subprocess
import sys

CONTROL = "--control" in sys.argv  # With fewer voters.
TEST = "NeedsOneTryWhileOneRankCanAskEveryVoter" if CONTROL else "NeedsOneTryThroughCanvassers"

output = subprocess.run(
    [
        os.environ["HOLDFAST_BUILD"] + "/bin/sim_test",
        "--gtest_also_run_disabled_tests",
        f"--gtest_filter=RecoverAmongTheSilent.*{TEST}",
    ],
    stdout=subprocess.PIPE,
    text=True,
).stdout
print(output)
sys.exit(1 if "tries_to_recover" in output else 0 if "[  PASSED  ] 1 test" in output else 2)
