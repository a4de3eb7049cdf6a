"""After `recover --reset-lost`, a replaced checkpoint writer's puts are accepted, and the
current writer gets Conflict.
"""

import json
import subprocess
import time

from procs import BUILD, CONTROL, run

MODELS = 40


def tool(job, *arguments):
    done = subprocess.run(
        [BUILD + "/bin/holdfast", *arguments],
        env=job.env(),
        capture_output=True,
        text=True,
        timeout=60,
    )
    return (done.stdout + done.stderr).strip()


def scenario(job):
    ranks = job.ranks(12, copies=3)
    old, new = job.guest(), job.guest()
    for life, each in enumerate((old, new), 1):
        each.must(f"""
models = [store.checkpoints(f'model/{{m}}', 2) for m in range({MODELS})]
def put(saved, step, part):
    try: saved.put(step, part, numpy.full(1, {life})); return 'saved'
    except holdfast.Conflict: return 'Conflict'
for saved in models: saved.latest(); put(saved, {life}, 0); put(saved, {life}, 1)""")
    assert set(old("[put(saved, 2, 0) for saved in models]")) == {"Conflict"}
    dead = [h["rank"] for h in json.loads(tool(job, "locate", "key", "--json"))["holders"]][
        : 2 if CONTROL else 3
    ]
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
    by_old, by_new = (each("[put(saved, 3, 0) for saved in models]") for each in (old, new))
    print(
        f"of {MODELS} models, {by_old.count('saved')} took the replaced writer's put, and {by_new.count('Conflict')} refused the current one's"
    )
    return "saved" in by_old and "the replaced writer has taken the model back"


run(scenario)
