"""Python: a guest or a snapshot closes under the loop that reads or follows its log.

`for at, record in holdfast.attach().log("outputs").follow()` raises Closed at once, in a healthy
job. So does a loop over `holdfast.open_snapshot(path).log("outputs").read()`, and over what a
function returns that has attached. Scans, tasks and a ledger's results keep their store open.

Promise: store.py (a guest closes once nothing refers to it or to its handles) and docs/api.md
(`Closed` means that the job has closed, or that a restart has replaced this process).

With --control the program keeps the store in a variable.
"""

from job import CONTROL, run

READS = {
    "a guest's read": ("holdfast.attach(retry_for=60)", "read()"),
    "a guest's follow": ("holdfast.attach(retry_for=60)", "follow()"),
    "a snapshot's read": ("holdfast.open_snapshot(path)", "read()"),
}


def scenario(job):
    first, *_ = job.ranks(3)
    path = job.root + "/snapshot"
    first.must(
        "store.log('outputs').append(b'record'); store.snapshot(path).wait(); pass", path=path
    )
    reader, wrong = job.process(), {}
    for name, (source, read) in READS.items():
        source = f"(kept := {source})" if CONTROL else source
        got = reader(f"next({source}.log('outputs').{read})", path=path)
        assert got in [(0, b"record"), "Closed"], got
        if got == "Closed":
            wrong[name] = got
    return wrong


run(scenario)
