"""A guest with retry_for gets Unknown at once when its rank leaves."""

import threading
import time

import holdfast
from saving import CONTROL, HOLDFAST, main, until


def scenario(place):
    size = 7

    def serve(rank):
        return place.rank(rank, size, [HOLDFAST, "serve"])

    servers = [serve(rank) for rank in range(size)]
    guests = [holdfast.attach(place.dir, timeout=60, retry_for=120) for _ in range(4)]
    early, stop, count = [], threading.Event(), [0]

    def write(guest, name):
        while not stop.is_set():
            began = time.time()
            try:
                guest.put(f"{name}/{count[0] % 100}", b"value")
                count[0] += 1
            except holdfast.Error as error:
                early.append(f"{type(error).__name__} after {time.time() - began:.3f} s")

    threads = [
        threading.Thread(target=write, args=(guests[i % 4], i), daemon=True) for i in range(8)
    ]
    for thread in threads:
        thread.start()
    turns = 0
    while turns < size and not early:
        rank = turns % size
        turns += 1
        if CONTROL:
            servers[rank].kill()
        else:
            assert (drained := place.tool("drain", f"n{rank}"))[0] == 0, drained
        servers[rank].wait(60)
        servers[rank] = serve(rank)
        until(
            lambda: (s := guests[0].status(0.05))["verdict"] == "safe" and s["ranks"]["up"] == size,
            "safe",
        )
    stop.set()
    for thread in threads:
        thread.join()
    print(count[0], "puts,", turns, "ranks taken out;", early)
    if early:
        return "a put with retry_for=120 ended " + early[0]


main(scenario)
