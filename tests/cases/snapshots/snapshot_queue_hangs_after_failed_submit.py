"""On open_snapshot, one failing call fails its whole batch; in a queue it makes collect hang for
ever, or crash Python.
"""

import os
import time

from job import CONTROL, run


def scenario(job):
    ranks = job.ranks(4)
    path = job.root + "/saved"
    assert (
        ranks[0](
            f"store.put_many((f'key/{{i}}', bytes(100)) for i in range(40)); store.snapshot({path!r}).wait()"
        )
        == 40
    )
    if not CONTROL:
        os.truncate(
            path + "/" + sorted(name for name in os.listdir(path) if name.startswith("range"))[0],
            50,
        )

    def reader():
        each = job.process()
        each.must(
            f"store = holdfast.open_snapshot({path!r}); keys = [f'key/{{i}}' for i in range(40)]; queue = store.queue()"
        )
        return each

    first = reader()
    singly = sum(first(f"store['key/{i}']") == bytes(100) for i in range(40))
    batch = first("sum(not isinstance(each, holdfast.Error) for each in store.get_many(keys))")
    print(f"of 40 keys, {singly} can be read singly, and {batch} by get_many")
    submit, collect = (
        first("len(queue.submit(map(holdfast.Call.get, keys)))"),
        first("len(queue.collect())", 10),
    )
    print(f"submit: {submit}; collect: {collect}")
    second = reader()
    second("queue.submit(map(holdfast.Call.get, keys + ['']))")
    crash = second("len(queue.collect())", 10)
    time.sleep(0.5)
    print(
        f"with an empty key among them, collect: {crash}; the process's status is {second.process.poll()}"
    )
    return (
        batch < singly or collect == "no answer" or crash == "process ended"
    ) and "one failed call spoils its batch or its queue"


run(scenario)
