"""A table's word that Holdfast does not know, such as "unbekannt", is not read as the name that it
is: its host gets another domain, or the job claims to outlive a domain and does not.

No reader can know that the word stands for no domain. With --control the word is "hall".
"""

import json
from pathlib import Path

from job import CONTROL, run

DOMAINS = ["left", "hall" if CONTROL else "unbekannt", "right", "back"]
RANKS = 8


def scenario(job):
    table = Path(job.root, "table")
    table.write_text("host,rack\n" + "".join(f"n{n},{DOMAINS[n % 4]}\n" for n in range(RANKS)))
    code, plan = job.tool("plan", "--topology", table, "--json")
    if code != 0 or json.loads(plan)["domains"] != len(DOMAINS):
        return f"the table names {len(DOMAINS)} domains, and the plan is {plan}"
    ranks = [job.spawn(rank, RANKS, f"n{rank}", topology=str(table)) for rank in range(RANKS)]
    assert [rank.answer() for rank in ranks] == ["open"] * RANKS
    keys = [f"key/{number}" for number in range(200)]
    assert all(isinstance(ranks[0]("put", key, b"x"), int) for key in keys)
    print("status:", job.until_safe(RANKS)["survives"])
    for rank in ranks[1::4]:
        rank.process.kill()
    kept = job.guest(retry_for=60)("sum(store[key] == b'x' for key in keys)", keys=keys)
    return kept != len(keys) and f"without {DOMAINS[1]}, reading {len(keys)} keys gave {kept}"


run(scenario)
