"""A list of 64-bit integers is saved with OK, and comes back as other numbers.

A model checkpoints its random generator's state, four unsigned words, as a list or tuple. If one
has its top bit set and another has not, all are stored as floats and lose their last 11 bits. So a
restart goes on from another state. Each word alone is saved exactly, and so are lists whose top bits
agree, so it depends on the values. It holds for `put_fields`, `put` and `put_array`.

Promise: ensemble.h and docs/ensembles.md (an array keeps its type; a wrong one is refused, never
converted), and docs/guarantees.md: a get gives numbers that were never put. Refusing the list would
be right too, as for one with 2**64.
With --control all four words have the top bit.
Needs: NumPy.
"""

from job import CONTROL, run

WORDS = [0x9E3779B97F4A7C15, 0x2545F4914F6CDD1D, 0xD1B54A32D192ED03, 0x14057B7EF767814F]
CALLS = {
    "put_fields": "saved.put_fields(1, 0, {'rng': words}); got = saved.get_fields(1, 0)['rng']",
    "put": "saved.put(2, 0, words); got = saved.get(2, 0)",
    "put_array": "store.put_array('rng', words); got = store.get_array('rng')",
}


def scenario(job):
    words = [word | CONTROL << 63 for word in WORDS]
    rank = job.ranks(3)[0]
    rank.must("saved = store.checkpoints('model'); saved.resume_alone()")
    wrong = []
    for name, code in CALLS.items():
        got = rank(code + "; [int(word) for word in got]", words=words)
        print(name, "of", words, "gave", got)
        if got not in (words, "InvalidArgument"):
            assert isinstance(got, list), got
            wrong.append(name)
    return wrong and f"other numbers came back from {wrong}"


run(scenario)
