"""Under nohup, a hang-up still ends `holdfast run` and `holdfast serve`, and with them the store."""

# A shell sends SIGHUP to its jobs when its terminal closes. The control sends none.

import signal
import time

from saving import CONTROL, HOLDFAST, main, until


def scenario(place):
    serve, faults = [HOLDFAST, "serve"], []
    other = place.root + "/other"
    jobs = {
        "run": (place.dir, [place.start(["nohup", HOLDFAST, "run", "--nodes", "3", "--", *serve])]),
        "serve": (other, place.ranks(3, ["nohup", *serve], dir=other)),
    }
    for name, (directory, processes) in jobs.items():
        until(lambda: place.tool("put", "k", "v", dir=directory)[0] == 0, "the job")  # noqa: B023
        for process in [] if CONTROL else processes:
            process.send_signal(signal.SIGHUP)
        time.sleep(2)
        if (got := place.tool("get", "k", dir=directory)) != (0, "v"):
            faults.append(f"{name}: {got}")
    return "; ".join(faults)


main(scenario)
