"""`run` exits with 0 though a store left no last snapshot, if the job before it was killed.

Two steps name their `dir`, and the first ends by `_exit(0)`. A third uses HOLDFAST_DIR, where the
killed job has left its record. In the control that job closed.
"""

from saving import CONTROL, main
from unsaved_step import MODEL, STEPS, SUMMARY

EARLIER = "import holdfast, os; store = holdfast.open(); " + (
    "store.close()" if CONTROL else "os.kill(os.getpid(), 9)"
)


def scenario(place):
    place.run(1, EARLIER, **place.saving()).wait(60)
    own = f"dir='{place.root}/own'"
    steps = [MODEL.format(own), SUMMARY.format(own), SUMMARY.format("")]
    job = place.run(1, STEPS.format(steps), **place.saving(snapshot_every=1800))
    code = job.wait(60)
    assert job.output().count("SUMMED UP") == 2, job.output()
    assert place.tool("get", "--snapshot", place.saved, "result")[0] == 2
    return code == 0 and "`run` succeeded without the model's put"


main(scenario)
