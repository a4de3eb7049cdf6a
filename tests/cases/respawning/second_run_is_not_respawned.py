"""`run --respawn` restarts no rank that fails before `open`, if the directory has had a job."""

from saving import CONTROL, main

LATE_INPUT = """
import holdfast, os, sys
if os.environ.get("HOLDFAST_RESTARTS", "0") == "0": sys.exit("no input yet")
holdfast.open().close()
"""


def scenario(place):
    if not CONTROL:
        assert place.run(3, "import holdfast; holdfast.open().close()").wait(60) == 0
    job = place.run(3, LATE_INPUT, "--respawn")
    return job.wait(60) != 0 and f"the ranks were not restarted: {job.output()}"


main(scenario)
