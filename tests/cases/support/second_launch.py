"""A second job is launched in a live job's directory, just after files there were removed."""

import time

from job import CONTROL, together

SIZE = 5


def launch_after(job, remove):
    first = job.launch(SIZE, lambda rank: {"log": "off"})
    assert isinstance(first[0]("put", "key", b"acknowledged"), int)
    second = [job.spawn(rank, SIZE, waits=True, log="off", timeout=15) for rank in range(SIZE)]
    assert together(second, "'ready'") == ["ready"] * SIZE
    remove(job.dir)
    time.sleep(4 if CONTROL else 0)
    print("the second launch:", {answer[:100] for answer in together(second, "open")})
    time.sleep(6)
    assert first[1]("get", "key")[0] == b"acknowledged", "the first job has stopped"
    code, said = job.tool("get", "key")
    print(f"the first job still has the key; `holdfast get` exits with {code}: {said}")
    return code == 2 and "the live job's directory now leads to an empty store"
