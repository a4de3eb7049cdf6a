"""Thin ranks stay with a storer that runs but is suspended, so barriers leave them out."""

import time

from thin_job import expect, expect_down, play


def scenario(job):
    ranks = job.start()
    asker = ranks[18]
    # The pauses are too short for an idle thin rank to notice. Each keeps the storer out for longer.
    for _ in range(4):
        expect_down([asker], [], within=30)
        ranks[0].pause()
        while 0 not in asker("store.down_ranks()"):
            asker("store.get_many([f'key{n}' for n in range(32)]); None")
        ranks[0].resume()
        began = time.monotonic()
        while down := asker("store.down_ranks()"):
            expect("down", down, [0])
            time.sleep(0.02)
        print(f"it was out for {time.monotonic() - began:.1f} s")
        if time.monotonic() > began + 5:
            return


play(scenario)
