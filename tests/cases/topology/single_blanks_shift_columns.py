"""A table with single blanks, a title of two words and a later cell of two words has its slots
read as the chassis.
"""

import json
from pathlib import Path

from saving import CONTROL, main


def scenario(place):
    header = "Node Chassis Slot OS Release" if CONTROL else "Node Name Chassis Slot OS"
    rows = [f"n{node} c{node // 4} {node % 4} Debian 12" for node in range(12)]
    table = Path(place.root, "nodes.txt")
    table.write_text("\n".join([header, *rows]) + "\n")
    code, output = place.tool("plan", "--topology", str(table), "--json")
    print(output[:200])
    if code == 0 and (domains := json.loads(output)["domains"]) != 3:
        return f"3 chassis were read as {domains} domains, which are the slots"


main(scenario)
