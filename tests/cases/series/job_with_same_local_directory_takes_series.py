"""A second job takes the series of a healthy one that has saved, if each has a local HOLDFAST_DIR of
the same name.

A mount namespace stands for the second job's nodes. In the control the first job has been killed,
and the second must start.
"""

# Needs: root.

from saving import CONTROL, HOLDFAST, main


def scenario(place):
    first = place.ranks(3, [HOLDFAST, "serve"], **place.saving())
    assert place.tool("put", "day", "1", timeout=60)[0] == 0
    assert place.tool("snapshot")[0] == 0
    for rank in first if CONTROL else []:
        rank.kill()
        rank.wait()
    hidden = ["unshare", "-m", "sh", "-c", f'mount -t tmpfs local {place.dir} && exec "$@"', "-"]
    program = hidden + place.python("import holdfast; holdfast.open().close()")
    second = place.rank(0, 1, program, **place.saving())
    print(code := second.wait(60), second.output())
    if CONTROL:
        return code != 0 and "a dead job has kept its series"
    code, said = place.tool("snapshot")
    return code != 0 and f"the healthy job can no longer save: {said}"


main(scenario)
