"""With the memory setting that `holdfast plan` gives, the planned data does not fit once a domain
is lost.
"""

import json

from job import CONTROL, run

SIZE, COUNT = 4096, 32_000
FILL = f"""
results = []
for first in range(0, {COUNT}, 100):
    results += store.put_many([(f"key/{{n:06}}", bytes({SIZE})) for n in range(first, first + 100)])
[type(each).__name__ for each in results if isinstance(each, holdfast.Error)]
"""


def scenario(job):
    shape = ["--nodes", "12", "--ranks-per-node", "4", "--nodes-per-domain", "4"]
    data = ["--data", str(COUNT * (SIZE + 10)), "--largest-value", str(SIZE)]
    _, text = job.tool("plan", *shape, *data, "--json")
    memory = f"{json.loads(text)['memory_setting_mib']}MiB"
    settings = {"memory": memory, "retry_for": 30, "log": "off"}
    ranks = job.launch(48, lambda r: {"node": f"n{r // 4:02}", "domain": f"d{r // 16}", **settings})
    for rank in [] if CONTROL else ranks[16:32]:
        rank.kill()
    ranks[0]("time.sleep(3)")
    errors = ranks[0](FILL)
    assert set(errors) <= {"Full"}, errors
    return errors and f"with HOLDFAST_MEMORY={memory}, {len(errors)} of {COUNT} puts ended Full"


run(scenario)
