"""Judges a snapshot directory in which two jobs have saved, one of them without its claim."""

import glob
import sys

from place import BUILD, Place


def histories(place: Place, series: str, key: str) -> set[str]:
    """The key's value in the newest snapshot of the series, and in that of each detached one."""
    folders = [series, *glob.glob(series + "/detached-*")]
    newest = [max(glob.glob(folder + "/snapshot-??????"), default="") for folder in folders]
    answers = [Place.tool(place, "get", key, "--snapshot", path) for path in newest if path]
    return {value for code, value in answers if code == 0}


def judge(place: Place, series: str, key: str, values: set[str]) -> str | None:
    """Gives the fault, unless all `values` are saved, and nothing picks one of several in silence."""
    if lost := values - histories(place, series, key):
        return f"no snapshot has {key} = {lost.pop()}"
    code, said = Place.tool(place, "get", key, "--snapshot", series)
    if len(values) == 1 and code == 0:
        return None if said in values else f"a reader is given {said}"
    if code != 1 or "detached-" not in said:
        return f"a reader is not refused: {said}"
    run = ("run", "--quiet", "--nodes", "1", "--dir", place.root + "/next", "--", sys.executable)
    program = (
        f"import sys; sys.path[:0] = [{BUILD + '/python'!r}]; import holdfast; holdfast.open()"
    )
    code, said = Place.tool(place, *run, "-Bc", program, restore=series, snapshot_dir=series)
    return None if code != 0 and "detached-" in said else f"a resume is not refused: {said}"
