"""In a restored job a server can swallow its SIGTERM, so SIGTERM to all gives no last snapshot."""

# The library's tidying thread scans once on each rank that becomes the lowest at work, at a multiple
# of 6 s after its open. That scan calls the program's `interrupted`, which in `serve` takes the signal.
# All other servers exit with 0, and the kill that follows a SIGTERM loses what was acknowledged.
# The control sends the signal half a second later.

import time

from saving import CONTROL, HOLDFAST, main, until

SIZE = 3


def scenario(place):
    serve = [HOLDFAST, "serve"]
    servers = place.ranks(SIZE, serve, **place.saving())
    until(lambda: place.tool("put", "k", "old")[0] == 0, "the first job")
    for attempt in range(4):
        assert place.tool("serve", "--stop")[0] == 0 or attempt > 0
        assert [each.wait(30) for each in servers] == [0] * SIZE
        servers = place.ranks(SIZE, serve, **place.saving())
        until(lambda: "resumes from" in servers[0].output(), "the restore")  # noqa: B023
        opened = time.time()
        assert place.tool("put", "k", f"new {attempt}")[0] == 0
        time.sleep(max(0, opened + (6.45 if CONTROL else 5.95) - time.time()))
        for each in servers:
            each.terminate()
        end = time.time() + 15
        until(lambda: time.time() > end or None not in [each.poll() for each in servers], "the end")  # noqa: B023
        codes = [each.poll() for each in servers]
        print(codes, place.listing())
        if None in codes:
            for each in servers:
                each.kill(), each.wait()
            return (
                f"15 s after SIGTERM to all, their exit codes were {codes}; "
                f"'new {attempt}' was acknowledged, and the next run reads {place.next_run_reads('k')}"
            )


main(scenario)
