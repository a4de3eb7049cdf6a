"""Archives whose file system hangs keep a save to a sound disk waiting, also the emergency save.

First one hangs, and a user saves elsewhere. Then 70 hang, in several directories, which is more
than a range keeps cuts for. In the control the archives' disk does not hang.
"""

import os
import subprocess
import time

import holdfast
from block_store import BLOCKS, fault_in, serve
from saving import CONTROL, HOLDFAST, main, until
from slow_disk import on_sync

HANG = """
char link[40], path[1024] = "";
snprintf(link, sizeof link, "/proc/self/fd/%d", file);
if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/archive-")) for (;;) pause()
""".replace("\n", " ")


def fault_of_save(place, *arguments):
    command = place.start([HOLDFAST, "snapshot", *arguments])
    try:
        return command.wait(20) != 0 and command.output()
    except subprocess.TimeoutExpired:
        return f"the save {arguments} waits for the archives"


def archive(place, guests, number):
    os.makedirs(folder := f"{place.root}/archive-{number % 7}", exist_ok=True)
    task = guests[number % 7].snapshot(f"{folder}/{number}", prefix="member/1")
    until(lambda: any(name.split(".")[0] == str(number) for name in os.listdir(folder)), "a save")
    return task


def scenario(place):
    serve(place, [] if CONTROL else on_sync(place, HANG))
    guests = [holdfast.attach(place.dir, timeout=30, retry_for=30) for _ in range(7)]
    tasks = [archive(place, guests, 0)]
    time.sleep(1)
    fault = fault_of_save(place, place.root + "/by-hand")
    tasks += [archive(place, guests, number) for number in range(1, 70)]
    time.sleep(2)
    fault = fault or fault_of_save(place) or fault_of_save(place, "--hasty")
    place.kill_all()
    return fault or fault_in(place.saved, BLOCKS)


main(scenario)
