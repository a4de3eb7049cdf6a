"""`holdfast snapshot` prunes a job that keeps 10 snapshots down to 2."""

from saving import CONTROL, HOLDFAST, main, until


def scenario(place):
    place.ranks(3, [HOLDFAST, "serve"], **place.saving(snapshot_keep=10, snapshot_every=1))

    def whole():
        return [name for name in place.listing() if "partial" not in name]

    until(lambda: len(whole()) >= 6, "six snapshots")
    before = whole()
    # The operator's shell names the job and where it saves, as the command's own error asks.
    print(place.tool("snapshot")[1])
    code, output = place.tool(
        "snapshot", snapshot_dir=place.saved, **({"snapshot_keep": 10} if CONTROL else {})
    )
    assert code == 0, output
    print(output, "\nbefore", before, "\nafter ", whole())
    if gone := sorted(set(before) - set(whole())):
        return f"the job keeps 10 snapshots, and `holdfast snapshot` removed {len(gone)} of its {len(before)}"


main(scenario)
