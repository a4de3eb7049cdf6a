"""A job with a misspelt HOLDFAST_RESTORE starts empty, and says nothing."""

from job import CONTROL, run


def scenario(job):
    saved = job.root + "/saved"
    first = job.launch(1)[0]
    first("store.put('key', b'value'); store.snapshot(path).wait(); store.close()", path=saved)
    second = job.spawn(0, 1, **{"restore" if CONTROL else "restor": saved})
    opened = second.answer()
    if "HOLDFAST_RESTOR" in opened and not CONTROL:
        return None
    assert opened == "open", opened
    return second("'key' in store") is not True and "the store opened without its key"


run(scenario)
