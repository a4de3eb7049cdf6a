"""Tables that the last release read rightly are refused: `Row 1 Rack #2`, `Rack #1A`, a rack `DO`."""

# The rule: "A spreadsheet's export works as it is", and domains are "any text". Every row
# here has the same form, so no `#` can begin a comment. `DO` follows `DN`, and even quoting it does
# not help. In the control the names lack the `#`, and the racks are CM to CP.

from place import CONTROL, Place

TABLES = [
    ["Row 1 Rack #1", "Row 1 Rack #2", "Row 2 Rack #1"],
    ["Rack #1A", "Rack #1B", "Rack #2A"],
    ["Rack #1 Chassis #1", "Rack #1 Chassis #2", "Rack #2 Chassis #1"],
    ["'C6400 #1'", "'C6400 #2'", "'C6400 #3'"],
    ['"DM"', '"DN"', '"DO"', '"DP"'],
]


def scenario(place):
    refused = []
    for names in TABLES:
        if CONTROL:
            names = [name.replace("#", "").replace("D", "C") for name in names]
        with open(path := place.root + "/table.csv", "w") as file:
            file.write("host,chassis\n" + "".join(f"n{i},{d}\n" for i, d in enumerate(names)))
        code, text = place.tool("plan", "--topology", path)
        refused += [text] * (code != 0)
    return "\n".join(refused)


Place.play(scenario)
