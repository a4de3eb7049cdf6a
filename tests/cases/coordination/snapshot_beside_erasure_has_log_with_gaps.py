"""A snapshot is taken while a log is erased. Its log has gaps, and a reader that begins at `first`
is told that a later record has been trimmed.

In the control the erasure begins when the snapshot has ended.
"""

from job import CONTROL, run

APPEND = """
names = [f"run/{n}/" + "x" * 800 for n in range(5)]
for log in map(store.log, names):
    for _ in range(2000): log.append(b"record")
"""
READ = """
def gap_in(log):
    there = []
    for position in range(log.end()):
        try:
            there += [at for at, _ in log.read(position, position + 1)]
        except holdfast.Trimmed:
            pass
    span = range(log.first(), log.end())
    return there != list(span) and f"{len(there)} records in {span}"

saved = holdfast.open_snapshot(path)
[gap for name in names if (gap := gap_in(saved.log(name)))]
"""


def scenario(job):
    writer, saver, _ = job.ranks(3)
    for turn, delay in enumerate([0, 0.003, 0.01, 0.02, 0.04]):
        writer.must(APPEND)
        path = f"{job.root}/saved{turn}"
        saver.start(f"_ = store.snapshot({path!r}).wait()")
        assert not CONTROL or saver.answer() is None
        writer.must(f"time.sleep({delay}); _ = store.erase_prefix('run/').wait()")
        assert CONTROL or saver.answer() is None
        if gaps := writer(READ, path=path):
            return f"in turn {turn}, the snapshot's logs have {gaps}"
    return None


run(scenario)
