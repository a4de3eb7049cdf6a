"""A part that is put again before its step is whole is acknowledged, and get gives the older
value for good. Such a put must fail and store nothing, and its repeat belongs to the next save.
"""

from job import CONTROL, run, together

READ = "[int(saved.get(1, part)[0]) for part in range(3)]"


def put(value):
    return f"saved.put(1, store.rank, numpy.full(4, {value}))"


def scenario(job):
    ranks = job.ranks(3, retry_for=5)
    together(
        ranks,
        "saved = store.checkpoints('model', store.size); saved.resume_all()",
    )
    ranks[0].must(put(20))
    if not CONTROL and (early := ranks[0](put(30))) != "Unavailable":
        return f"a second put of a part of an unfinished step ends {early or 'OK'}"
    for rank in ranks[1:]:
        rank.must(put(20))
    first = ranks[1](READ)
    for rank in reversed(ranks):
        rank.must(put(30))
    second = ranks[1](READ)
    print("after all have put 20:", first, "after all have put 30:", second)
    return (first, second) != ([20] * 3, [30] * 3) and "acknowledged puts are not what get gives"


run(scenario)
