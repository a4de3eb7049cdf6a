"""Python's put_array and checkpoints.put silently scramble an array whose axes are permuted in
memory.
"""

from job import CONTROL, run, together

CASES = [
    "numpy.moveaxis(field, 0, -1)",
    "field.transpose(1, 0, 2) * 2 + 1",
    "field[:, [0, 2], :]",
    "numpy.fft.fft(field, axis=1)",
    "numpy.apply_along_axis(numpy.cumsum, 1, field)",
    "numpy.moveaxis(numpy.arange(40 * 200 * 300.).reshape(40, 200, 300), 0, -1)",
]  # 19 MB: in chunks.


def scenario(job):
    ranks = job.ranks(3)
    together(
        ranks, "field = numpy.arange(24.).reshape(2, 3, 4); saved = store.checkpoints('model', 1)"
    )
    wrong = []
    for step, case in enumerate(CASES):
        together(ranks, f"mine = numpy.ascontiguousarray({case})" if CONTROL else f"mine = {case}")
        ranks[0].must(f"store.put_array('field', mine); saved.put({step}, 0, mine)")
        for call in ("store.get_array('field')", f"saved.get({step}, 0)"):
            differ, size = ranks[1](f"int(({call} != mine).sum()), mine.size")
            print(f"{case}: {call} has {differ} of {size} elements wrong")
            if differ:
                wrong.append(case)
    return wrong and f"{len(wrong)} of {2 * len(CASES)} reads gave other elements than were put"


run(scenario)
