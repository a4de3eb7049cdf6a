"""A second job takes the series of a healthy one at once, if it cannot see that one's HOLDFAST_DIR.

The first is never silent, and `status` warns of nothing, but it can never save there again.
A mount namespace stands for a directory that is local to its nodes. The control has none.
"""

# Needs: root.

from saving import CONTROL, HOLDFAST, main


def scenario(place):
    place.ranks(3, [HOLDFAST, "serve"], **place.saving())
    assert place.tool("put", "day", "1", timeout=60)[0] == 0
    hidden = ["unshare", "-m", "sh", "-c", f'mount -t tmpfs local {place.dir} && exec "$@"', "-"]
    program = ([] if CONTROL else hidden) + place.python("import holdfast; holdfast.open().close()")
    second = place.ranks(3, program, **place.saving(dir=place.root + "/second"))
    print("the second job exits with", [rank.wait(60) for rank in second])
    print(*place.tool("status"))
    code, said = place.tool("snapshot")
    return code != 0 and f"the healthy job can no longer save: {said}"


main(scenario)
