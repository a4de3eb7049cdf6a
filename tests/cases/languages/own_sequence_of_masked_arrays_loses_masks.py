"""put_array of a user's class with __len__ and __getitem__ that gives masked arrays stores the
masked values silently.
"""

from job import CONTROL, run


def scenario(job):
    got = job.ranks(3)[0](f"""
levels = [numpy.ma.array([1.0, -999.0], mask=[0, 1])] * 2
class Levels:
    def __len__(self): return len(levels)
    def __getitem__(self, index): return levels[index]
store.put_array('a', {"levels" if CONTROL else "Levels()"})
store.get_array('a').tolist()""")
    return got != "InvalidArgument" and f"the masks were dropped: {got}"


run(scenario)
