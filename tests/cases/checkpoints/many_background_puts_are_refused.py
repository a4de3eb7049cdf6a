"""While 64 handles have background puts under way, another's is `Unavailable` at once, despite `retry_for`.

With --control there are only 60 handles.
"""

from job import CONTROL, run


def scenario(job):
    (rank,) = job.ranks(1)
    guest = job.guest()
    guest.must(f"models = [store.checkpoints(str(n)) for n in range({60 if CONTROL else 70})]")
    guest.must("for saved in models: saved.resume_alone()")
    rank.pause()
    guest.must("for saved in models[:64]: saved.start_put(1, 0, [1])")
    guest.start("for saved in models[64:]: saved.start_put(1, 0, [1])")
    guest.done(20)
    rank.resume()
    return guest.answer()


run(scenario)
