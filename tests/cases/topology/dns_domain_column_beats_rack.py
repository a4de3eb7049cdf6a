"""A table's column of DNS domains is taken for the failure domains, so one rack loses keys.

`status` has said that the job survives any one domain. The control titles that column "DNS".
A refusal of the table is no fault.
"""

from pathlib import Path

from job import CONTROL, run

NODES, PER_RACK, KEYS = 18, 6, 200


def scenario(job):
    rows = [f"Host,{'DNS' if CONTROL else 'Domain'},Rack"]
    for n in range(NODES):
        rows.append(f"n{n},{'gpu' if n < 2 else 'cpu'}.example.org,R{n // PER_RACK}")
    table = Path(job.root, "inventory.csv")
    table.write_text("\n".join(rows) + "\n")
    code, text = job.tool("plan", "--topology", table)
    if code != 0:
        assert "topology file" in text and not CONTROL, text
        return None
    ranks = job.ranks(NODES, retry_for=5, topology=table)
    ranks[0](f"store.put_many({{f'key{{n}}': b'v' for n in range({KEYS})}})")
    assert job.until_safe(NODES)["survives"]["any_domain"]
    racks = {n: {rank // PER_RACK for rank in job.holders(f"key{n}")} for n in range(KEYS)}
    weakest = min(racks, key=lambda n: len(racks[n]))
    assert ranks[0](f"store['key{weakest}']") == b"v"
    first = min(racks[weakest]) * PER_RACK
    for rank in ranks[first : first + PER_RACK]:
        rank.process.kill()
    got = ranks[first - 1](f"store['key{weakest}']")
    return got != b"v" and f"all copies of key{weakest} were in one rack, and its get ends {got}"


run(scenario)
