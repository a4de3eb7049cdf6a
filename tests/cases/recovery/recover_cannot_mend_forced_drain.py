"""If a chassis dies while another is drained by force, `recover` cannot bring the ranges back."""

# Six nodes in three chassis, and a guest that writes throughout. The control drains nothing.

import itertools
import signal
import threading

import holdfast
from saving import CONTROL, HOLDFAST, main

SIZE, LOST = 18, range(6, 12)


def write(store, acknowledged, stop):
    for number in itertools.count():
        try:
            store.put(f"key/{number}", str(number).encode())
            acknowledged.append(number)
        except holdfast.Error:
            pass
        if stop.wait(0.001):
            return


def scenario(place):
    ranks = [
        place.rank(r, SIZE, [HOLDFAST, "serve"], node=f"n{r // 3}", domain=f"d{r // 6}", copies=4)
        for r in range(SIZE)
    ]
    assert place.tool("put", "key", "value")[0] == 0
    place.until_safe(SIZE)
    acknowledged, stop = [], threading.Event()
    with holdfast.attach(dir=place.dir) as store:
        writer = threading.Thread(target=write, args=(store, acknowledged, stop), daemon=True)
        writer.start()
        stop.wait(1)
        for rank in LOST:
            ranks[rank].send_signal(signal.SIGSTOP)
        if not CONTROL:
            print(*place.tool("drain", "n0", "n1", "--force", "--timeout", "2"))
        for rank in LOST:
            ranks[rank].kill(), ranks[rank].wait()
        code, text = place.tool("recover", "--dead", "d1")
        print(code, text)
        status = place.tool("status")[1]
        stop.wait(1), stop.set(), writer.join()
        if code != 0 or "UNAVAILABLE" in status:
            return status
        values = {number: store.get(f"key/{number}") for number in acknowledged}
        wrong = [n for n, item in values.items() if item is None or int(item.value) != n]
        print(len(acknowledged), "puts were acknowledged")
        return wrong and f"these keys are wrong: {wrong}"


main(scenario)
