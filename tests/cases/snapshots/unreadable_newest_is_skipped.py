"""A read error on a sound snapshot resumes from an older one in silence."""

# Needs: root.

import holdfast
from saving import CONTROL, HOLDFAST, main

PROGRAM = """
import holdfast
with holdfast.open() as store:
    if store.rank == 0: print("THIS IS RUN", store.add("runs"))
"""


def scenario(place):
    def run(*prefix):
        job = place.start(
            [*prefix, HOLDFAST, "run", "--quiet", "--nodes", "3", "--", *place.python(PROGRAM)],
            **place.saving(),
        )
        print(
            f"exit code {job.wait(60)}:",
            *[line for line in job.output().splitlines() if "copies on" not in line],
            sep="\n  ",
        )
        return job

    for _ in range(2):
        assert run().returncode == 0
    # The file system gives EIO for the newest manifest while the third run starts. The file is sound.
    manifest = place.saved + "/snapshot-000002/manifest"
    fault = [
        "strace",
        "-f",
        "-o",
        "/dev/null",
        "-P",
        manifest,
        "-e",
        "trace=read",
        "-e",
        "inject=read:error=EIO",
    ]
    third = run(*([] if CONTROL else fault))
    assert holdfast.open_snapshot(place.saved + "/snapshot-000002").get("runs").value[0] == 2
    if third.returncode == 0 and "THIS IS RUN 2" in third.output():
        run()
        print(place.listing())
        return "the job went back to an older snapshot with no word of the newer, which rotation then removed"


main(scenario)
