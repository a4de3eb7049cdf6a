"""A job dies after a snapshot, and the next of its chain resumes from that without a word.

It must be refused, however often it tries, unless it names the snapshot or has a period.
In the control the first job closes.
"""

from saving import CONTROL, HOLDFAST, main

NEXT = "import holdfast\nwith holdfast.open() as store: print('FINDS', store.get('state').value)"


def scenario(place):
    def output_of_next(**settings):
        job = place.run(1, NEXT, **place.saving(**settings))
        job.wait(60)
        return job.output()

    server = place.rank(0, 1, [HOLDFAST, "serve"], **place.saving())
    for words in ("put", "state", "old"), ("snapshot",), ("put", "state", "new"):
        assert place.tool(*words, timeout=60)[0] == 0
    server.terminate() if CONTROL else server.kill()
    server.wait(60)
    if CONTROL:
        return "FINDS b'new'" not in (said := output_of_next()) and said
    for _ in range(2):
        if 'snapshot-000001" may lack writes' not in (said := output_of_next()):
            return f"the next job was not refused: {said}"
    said = output_of_next(snapshot_every=1800, log="off")
    is_honest = "FINDS b'old'" in said and "writes acknowledged after 2" in said
    return not is_honest and f"with consent, it did not go back and say so: {said}"


main(scenario)
