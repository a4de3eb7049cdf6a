"""Thin ranks leave storers that are only late, and so add dials and views to their load."""

import time

from thin_job import ALL, STORERS, WIDTH, expect, play


def scenario(job):
    ranks = job.start(retry_for=30)
    storers = [ranks[rank] for rank in ALL if rank % WIDTH < STORERS]
    thin = [rank for rank in ranks if rank not in storers]
    for rank in storers:
        rank.pause()
    for rank in thin:
        rank.start("store.add(f'{store.rank}')")
    time.sleep(2)
    for rank in storers:
        rank.resume()
    expect("sums", [rank.answer() for rank in thin], [1] * len(thin))
    time.sleep(1.5)
    events = job.tool("events")[1]
    expect("moves", [line for line in events.splitlines() if "thin rank" in line], [])


play(scenario)
