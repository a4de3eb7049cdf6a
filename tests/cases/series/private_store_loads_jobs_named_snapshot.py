"""A private store starts with the job's data, if the job resumes from a snapshot saved by hand.

The snapshot is in the job's snapshot directory, and HOLDFAST_RESTORE names it, as `open` demands.
In the control it is called snapshot-1200, not step-1200.
"""

from saving import CONTROL, main

FIRST = """
import holdfast
with holdfast.open(retry_for=60) as store:
    if store.rank == 0:
        store.add("count", 1000)
        store.snapshot(PATH).wait()
"""
SECOND = """
import holdfast, os
with holdfast.open(retry_for=60) as store:
    if store.rank == 0:
        with holdfast.open(dir=os.environ["ROOT"] + "/private", rank=0, size=1) as private:
            print("COUNT", private.add("count", 1))
"""


def scenario(place):
    def play(program, **settings):
        ranks = place.ranks(3, place.python(program), **place.saving(**settings))
        assert [rank.wait(60) for rank in ranks] == [0] * 3, ranks[0].output()
        return ranks[0].output()

    path = place.saved + ("/snapshot-1200" if CONTROL else "/step-1200")
    play(f"PATH = {path!r}" + FIRST)
    count = play(SECOND, restore=path).split("COUNT ")[1].split()[0]
    return count != "1" and f"the private store's first add of 1 gives {count}"


main(scenario)
