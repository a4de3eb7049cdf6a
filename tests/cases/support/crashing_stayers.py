"""Nine of twelve ranks leave, and some of the other three are killed."""

import signal
import time

from saving import CONTROL, until

MODEL = f"""
import holdfast, os, time
store = holdfast.open(retry_for=60)
print("OPEN")
while not os.path.exists(os.environ["ROOT"] + "/go"): time.sleep(0.01)
for n in range(40): store.put(f"{{store.rank}}/{{n}}", bytes(400_000))
store.barrier("stored")
print("STORED")
if store.rank < 3: time.sleep(100)
store.{"close" if CONTROL else "leave"}()
"""


def crash_beside_leavers(place, victims, paused=()):
    ranks = place.ranks(12, place.python(MODEL))
    until(lambda: all("OPEN" in rank.output() for rank in ranks), "the start")
    for rank in paused:
        for step in (signal.SIGSTOP, signal.SIGCONT):
            ranks[rank].send_signal(step)
            time.sleep(1.5)
    place.touch("go")
    until(lambda: all("STORED" in rank.output() for rank in ranks), "the puts")
    time.sleep(0.05)
    ranks[victims[0]].kill()
    for victim in victims[1:]:
        time.sleep(3)
        ranks[victim].kill()
    end = time.time() + 35
    while place.tool("get", "absent")[0] != 2 or place.tool("status")[0] != 0:
        if time.time() > end:
            running = sum(rank.poll() is None for rank in ranks)
            print(place.tool("status")[1])
            return running >= 5 and f"keys are unavailable after 35 s, and {running} ranks run"
    return None
