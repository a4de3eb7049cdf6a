"""A seeded slice of a checkpoint's field has other elements than NumPy's.

A field of three bytes comes first, so that elements lie across the ends of the part's chunks.
With --control it has eight.
"""

from job import CONTROL, run

CODE = """
import random
draw = random.Random(1)
saved = store.checkpoints("model")
wrong = []
for step, (edge, order) in enumerate([(5, "C"), (40, "F"), (130, "C"), (130, "F")]):
    field = numpy.arange(edge**3 * 1.0).reshape([edge] * 3, order=order) / 7
    saved.put_fields(step, 0, {"note": bytes(first), "field": field})
    for _ in range(40):
        a, b = draw.randrange(edge), draw.randrange(edge)
        ways = [a, slice(None), slice(a, b), slice(a, None, 3), slice(None, b, -2), slice(None, None, -1)]
        index = tuple(draw.choices(ways, k=3))
        if not numpy.array_equal(saved.get_field(step, 0, "field", index), field[index]):
            wrong.append((step, index))
wrong
"""


def scenario(job):
    wrong = job.ranks(5, memory="1GiB")[0](CODE, first=8 if CONTROL else 3)
    return wrong and f"these slices differ: {wrong}"


run(scenario)
