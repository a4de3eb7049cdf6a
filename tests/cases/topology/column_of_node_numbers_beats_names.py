"""A table that numbers its nodes before it names them is read as if the numbers were the hosts.

`plan` accepts it, and no rank finds itself in it. The control titles the first column "No.".
"""

from pathlib import Path

from job import CONTROL, run


def scenario(job):
    table = Path(job.root, "inventory.csv")
    rows = "".join(f"{n + 1},n{n},R{n}\n" for n in range(3))
    table.write_text(f"{'No.' if CONTROL else 'Node No.'},Node Name,Rack\n{rows}")
    print(*job.tool("plan", "--topology", table))
    ranks = [job.spawn(rank, 3, topology=table, timeout=10) for rank in range(3)]
    answers = [rank.answer() for rank in ranks]
    return answers != ["open"] * 3 and answers[0]


run(scenario)
