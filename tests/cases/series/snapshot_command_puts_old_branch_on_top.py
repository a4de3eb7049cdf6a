"""`holdfast snapshot` saves a job that was restored from an old snapshot on top of a newer run's.

An analysis is restored from a forecast's series, and has none of its own. The forecast runs again,
and closes well. The operator saves the analysis from a shell that has the forecast's
HOLDFAST_SNAPSHOT_DIR. The control's shell names a new directory. A refusal is no fault.
"""

from saving import CONTROL, HOLDFAST, main


def scenario(place):
    def forecast(day):
        program = f"import holdfast\nwith holdfast.open(retry_for=60) as s: s.put('day', b'{day}')"
        ranks = place.ranks(3, place.python(program), **place.saving())
        assert [rank.wait(60) for rank in ranks] == [0] * 3

    analysis = place.root + "/analysis"
    forecast(1)
    place.ranks(3, [HOLDFAST, "serve"], dir=analysis, restore=place.saved)
    assert place.tool("put", "note", "seen", dir=analysis, timeout=60)[0] == 0
    forecast(2)
    shells = place.root + "/other" if CONTROL else place.saved
    print(*place.tool("snapshot", "--dir", analysis, snapshot_dir=shells))
    found = place.next_run_reads("day")
    return found != [b"2"] and f"day 2 closed well, but the forecast's next run has day {found}"


main(scenario)
