"""A driver's guest of a job that has finished makes the next job, which it forks, a private store:
that starts empty and saves nothing, though it is in its own HOLDFAST_DIR.

The driver runs the legs of a campaign in turn, each in a fresh directory, and watches each as a
guest. Two get it as HOLDFAST_DIR, and the last only as an option. With --control the driver closes
each guest before it starts the next leg.
"""

from saving import CONTROL, main

DRIVER = """
import holdfast, multiprocessing, os
def rank(number):
    with holdfast.open(dir, rank=number, size=3, node=f"n{number}", address="127.0.0.1", retry_for=30) as store:
        if number == 0:
            print("LEGS", store.add("legs"), flush=True)
        store.wait(f"go/{leg}", timeout=30)
fork = multiprocessing.get_context("fork")
for leg in range(3):
    dir = f"{os.environ['ROOT']}/leg{leg}"
    if leg < 2: os.environ["HOLDFAST_DIR"] = dir
    ranks = [fork.Process(target=rank, args=(number,)) for number in range(3)]
    for one in ranks: one.start()
    monitor = holdfast.attach(dir, timeout=30, retry_for=30)
    monitor.put(f"go/{leg}", b"")
    for one in ranks: one.join()
    assert [one.exitcode for one in ranks] == [0] * 3
    if CONTROL: monitor.close()
"""


def scenario(place):
    driver = place.start(place.python(f"CONTROL = {CONTROL}" + DRIVER), **place.saving())
    assert driver.wait(50) == 0, driver.output()
    print(driver.output())
    counts = [line.split()[1] for line in driver.output().splitlines() if line.startswith("LEGS")]
    (saved,) = place.next_run_reads("go/2")
    if counts != ["1", "2", "3"] or saved is None:
        return f"the legs counted {counts}, and the last one's key is {saved} in the next run"


main(scenario)
