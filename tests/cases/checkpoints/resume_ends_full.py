"""In a full store `resume` ends Full if the last life saved nothing, so the model cannot read its step.

`latest` works there. With --control the store is not filled.
"""

from job import CONTROL, run


def scenario(job):
    rank = job.ranks(3, memory="16M")[0]
    rank.must("""
models = [store.checkpoints(f'model/{m}', 2) for m in range(60)]
for saved in models: saved.resume(1); saved.put(1, 0, [1]); saved.put(1, 1, [1]); saved.resume(2)""")
    if not CONTROL:
        rank.must("""
count = 0
for size in 100000, 10000, 1000, 100, 1:
    refused = 0
    while refused < 50:
        count += 1
        try: store.put(f'filler/{count}', b'x' * size)
        except holdfast.Full: refused += 1""")
    assert rank("[saved.latest() for saved in models]") == [1] * 60
    got = [rank(f"models[{m}].resume(3)") for m in range(60)]
    return "Full" in got and f"{got.count('Full')} of 60 resumes end Full"


run(scenario)
