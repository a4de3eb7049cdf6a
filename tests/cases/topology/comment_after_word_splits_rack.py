"""Comments such as `#4711` after a domain whose last word has no number split that domain. They were refused before."""

# The control has a blank after each `#`.

from pathlib import Path

from saving import CONTROL, main

TABLES = [
    ("Row 1 Rack A #4711", "Row 1 Rack A #4712", "Row 1 Rack B", "Row 1 Rack B"),
    ("rack 1 top #4711", "rack 1 top #4712", "rack 1 bottom", "rack 1 bottom"),
    ("1", "1.0 #2024 new fan", "2", "2"),
]


def scenario(place):
    path = Path(place.root, "hosts.csv")
    split = []
    for table in TABLES:
        rows = "".join(f"n{i},{domain}\n" for i, domain in enumerate(table))
        path.write_text("host,chassis\n" + rows.replace("#", "# " if CONTROL else "#"))
        code, output = place.tool("plan", "--topology", str(path))
        print(code, output.splitlines()[0])
        if code == 0 and "domains 2" not in output:
            split.append(table[1])
    return split and f"2 chassis were read as 3 with {split}"


main(scenario)
