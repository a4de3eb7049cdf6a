"""After `recover --reset-lost`, a put completes a step whose other part was lost, which erases
the only intact step.
"""

import json
import subprocess
import time

from procs import BUILD, CONTROL, run


def tool(job, *arguments):
    command = [BUILD + "/bin/holdfast", *arguments]
    return subprocess.run(command, env=job.env(), capture_output=True, text=True, timeout=60).stdout


def scenario(job):
    ranks = job.ranks(8, copies=3)
    writer = job.guest()
    writer.must(f"""
models = [store.checkpoints(f'model/{{m}}', 2, keep={2 if CONTROL else 1}) for m in range(200)]
for saved in models: saved.latest(); saved.put(1, 0, [1]); saved.put(1, 1, [1]); saved.put(2, 0, [2])
def is_intact(saved, step):
    try: return step is not None and all(saved.get(step, part) is not None for part in (0, 1))
    except holdfast.Error: return False""")
    dead = [h["rank"] for h in json.loads(tool(job, "locate", "key", "--json"))["holders"]]
    for r in dead:
        ranks[r].pause()
    for r in dead:
        ranks[r].kill()
    time.sleep(3)
    print(
        tool(
            job,
            "recover",
            "--dead-ranks",
            ",".join(map(str, dead)),
            "--reset-lost",
            "--accept-old-values",
        )
    )
    intact, lost = writer("""
spared = [saved for saved in models if is_intact(saved, 1)]
for saved in spared: saved.put(2, 1, [2])
len(spared), sum(not is_intact(saved, saved.latest()) for saved in spared)""")
    print(
        f"{intact} models had an intact step after the reset; after one more put, {lost} of them have none"
    )
    return lost > 0 and "a successful put destroyed the last intact checkpoint"


run(scenario)
