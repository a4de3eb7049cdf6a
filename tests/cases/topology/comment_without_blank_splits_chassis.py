"""A topology comment that begins with a digit and has no blank before it still makes a domain of its own."""

# `c1#new PSU` is read as c1 (the control), but `c1#2024 new PSU` is not.

from pathlib import Path

from saving import CONTROL, main


def scenario(place):
    path = Path(place.root, "hosts.csv")
    path.write_text(
        f"host,chassis\nn0,c1\nn1,c1#{'' if CONTROL else '2024 '}new PSU\nn2,c2\nn3,c2\n"
    )
    code, output = place.tool("plan", "--topology", str(path))
    print(output)
    return code == 0 and "domains 2" not in output and "2 chassis were read as 3"


main(scenario)
