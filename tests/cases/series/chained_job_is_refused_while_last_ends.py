"""Without `launch`, a batch job is refused its series while the one before it is still ending."""

# Expected to fail: bug 844.
# As with `--dependency=singleton`, if the first job's ranks catch SIGTERM. In the control the first
# has ended before the second starts.

from saving import CONTROL, main, until

JOB = """
import holdfast, os, time
with holdfast.open() as store:
    print("FOUND", (found := store.get("job")) and found.value)
    while not os.path.exists(os.environ["ROOT"] + "/end"): time.sleep(0.05)
    store.put("job", os.environ["SLURM_JOB_ID"].encode())
"""


def scenario(place):
    def start(job):
        command = ["env", f"SLURM_JOB_ID={job}", *place.python(JOB)]
        return place.rank(0, 1, command, **place.saving(dir=f"{place.root}/{job}"))

    first = start(1)
    until(lambda: "FOUND" in first.output(), "the first job")
    if CONTROL:
        place.touch("end")
        first.wait(30)
    second = start(2)
    if not CONTROL:
        until(lambda: "waiting for batch job" in second.output() or second.poll(), "job 2", 30)
        place.touch("end")
    is_right = second.wait(30) == 0 and "FOUND b'1'" in second.output()
    return not is_right and second.output().splitlines()[-1]


main(scenario)
