"""`run` exits with 0 though the first of two stores left no last snapshot, if it met in its own directory.

Each rank runs `model && summary`. The model names its `dir`, and ends by `_exit(0)`. The summary
uses that directory in one job, and HOLDFAST_DIR in another. In the control both use HOLDFAST_DIR.
"""

from saving import CONTROL, main
from unsaved_step import MODEL, STEPS, SUMMARY


def hides_loss(place, name, shares_directory):
    place.dir, place.saved = f"{place.root}/job-{name}", f"{place.root}/saved-{name}"
    own = "" if CONTROL else f"dir='{place.root}/own-{name}'"
    steps = [MODEL.format(own), SUMMARY.format(own if shares_directory else "")]
    job = place.run(1, STEPS.format(steps), **place.saving())
    code = job.wait(60)
    assert "SUMMED UP" in job.output(), job.output()
    return code == 0 and place.tool("get", "--snapshot", place.saved, "result")[0] != 0


def scenario(place):
    hidden = [name for name in ("same", "other") if hides_loss(place, name, name == "same")]
    return hidden and f"`run` succeeded without the model's put; the summary's directory: {hidden}"


main(scenario)
