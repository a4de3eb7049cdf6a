"""`run` exits with 0 though the first of two programs left no last snapshot, and the second began without its data.

Each rank runs `model && summary`. The model ends by `_exit(0)`.

Promise: docs/command.md: "A job that lacks its last snapshot exits with 1."
Control: the model runs alone.
"""

from saving import CONTROL, main
from unsaved_step import MODEL, STEPS, SUMMARY


def scenario(place):
    steps = [MODEL] if CONTROL else [MODEL, SUMMARY]
    job = place.run(1, STEPS.format([step.format("") for step in steps]), **place.saving())
    code = job.wait(60)
    print(job.output())
    is_saved = place.tool("get", "--snapshot", place.saved, "result")[0] == 0
    return code == 0 and not is_saved and "`run` succeeded, and the model's put is in no snapshot"


main(scenario)
