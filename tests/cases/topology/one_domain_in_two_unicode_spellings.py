"""One chassis that a table writes in two ways, which look or mean the same, counts as two domains."""

# topology-files.md: domains that differ only in punctuation or zeros are refused. In the control
# both halves of the chassis are spelled alike.

from place import CONTROL, Place

PAIRS = [
    ("rack-1", "rack\u20111"),
    ("rack-1", "rack\u20101"),
    ("rack-1", "rack\u20141"),
    ("S\u00fcd", "Su\u0308d"),  # The same text, as macOS may store it.
    ("rack1", "rack1\u200e"),  # Invisible; comes with text that is copied on Windows.
    ("Bob's", "Bob\u2019s"),
    ("1", "1,0"),  # The decimal of bug 643, from a spreadsheet that separates by semicolons.
    ("c1", "c1#2024 new fan"),
]


def scenario(place):
    def is_split(one, other):
        domains = [one, one if CONTROL else other, "b", "c"]
        with open(path := place.root + "/table.csv", "w", encoding="utf-8") as file:
            file.write("host;chassis\n" + "".join(f"n{i};{d}\n" for i, d in enumerate(domains)))
        code, _ = place.tool("plan", "--topology", path)
        return code == 0 and place.report("plan", "--topology", path)["domains"] == 4

    split = [pair for pair in PAIRS if is_split(*pair)]
    return split and f"taken for two: {ascii(split)}"


Place.play(scenario)
