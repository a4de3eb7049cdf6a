"""A block that has too few fragments is not called lost, or `recover --reset-lost` does not erase it.

Seven keepers of a 10+6 block die, but no range loses all its holders. The control kills six.
"""

from lab import CONTROL, run
from place import Place, until


def save(store, path):
    try:
        return store.snapshot(path).result()
    except Exception as error:
        return str(error)


def scenario(job):
    ranks = job.launch(16, retry_for=60)
    ranks[0]("put", "small", b"kept")

    def put_on_all():
        ranks[0]("put", "block", bytes(300_001))
        fragments = job.locate("block").get("fragments", {})
        return fragments.get("needed") == 10 and fragments["keepers"]

    keepers = until(put_on_all, "a put that uses every keeper", 120)
    # Each range has a holder in each domain. The pause leaves no time for a rewrite.
    keepers.sort(key=lambda keeper: (keeper["state"] != "up", keeper["domain"]))
    doomed = keepers[10 if CONTROL else 9 :]
    for rank in ranks:
        rank.pause()
    for keeper in doomed:
        ranks[keeper["rank"]].kill()
    for rank in ranks:
        rank.resume()
    reader = ranks[keepers[0]["rank"]]
    recover = ["recover", "--accept-old-values", "--dead", *(keeper["node"] for keeper in doomed)]
    if CONTROL:
        until(lambda: Place.tool(job, *recover, "--reset-lost")[0] == 0, "recovery")
        return reader("get", "block")[0] != bytes(300_001) and "a readable block was erased"

    until(lambda: "1 blocks are lost" in Place.tool(job, *recover)[1], "recover to report the loss")
    if (got := reader("get", "block")) != "Lost":
        return f"a get gives {got}"
    until(lambda: job.status()["verdict"] == "lost", "status to report the loss")
    if "a value is lost" not in str(got := reader(save, job.root + "/saved")):
        return f"a snapshot gives {got}"
    until(lambda: Place.tool(job, "recover", "--reset-lost")[0] == 0, "the reset")
    if (got := reader("get", "block")) is not None:
        return f"after the reset, a get gives {got}"
    return reader("get", "small")[0] != b"kept" and "another key was erased"


if __name__ == "__main__":
    run(scenario)
