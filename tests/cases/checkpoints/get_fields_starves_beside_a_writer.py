"""While a model saves one step again and again, a reader's get_fields neither returns nor fails.

With --control the model saves another step, and keeps both.
"""

from job import CONTROL, run

SAVE = """
def save(step):
    saved.put_fields(step, 0, {f"gauge{n}": time.time() for n in range(2000)})

def keep_saving():
    while True:
        save(later)
        time.sleep(0.01)

saved = store.checkpoints("model")
save(1)
threading.Thread(target=keep_saving, daemon=True).start()
"""
SECONDS = 15


def scenario(job):
    ranks = job.ranks(3)
    reader = job.guest(retry_for=0)
    ranks[0].must(SAVE, later=2 if CONTROL else 1)
    reader.start('len(store.checkpoints("model", keep=0).get_fields(1, 0))')
    read = reader.answer(SECONDS)
    return read == "no answer" and f"16 KB of fields were not read or refused in {SECONDS} s"


run(scenario)
