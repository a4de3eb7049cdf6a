"""Jobs for the tests of Zarr, xarray and Dask."""

import os
import subprocess

import pytest

import holdfast


@pytest.fixture
def open_rank():
    """Opens a job of one rank."""
    opened = []

    def open_one(directory, **options):
        place = {"rank": 0, "size": 1, "address": "127.0.0.1", "memory": "1GiB", "log": "off"}
        opened.append(holdfast.open(directory, **{"retry_for": 60, **place, **options}))
        return opened[-1]

    yield open_one
    for store in opened:
        store.close()


@pytest.fixture
def rank(open_rank, tmp_path):
    return open_rank(tmp_path / "job")


class Servers:
    """Six nodes that only store, and the programs that attach to them."""

    def __init__(self, directory):
        self.settings = {"DIR": directory, "ADDRESS": "127.0.0.1", "LOG": "off", "RETRY_FOR": 120}
        self.started = []
        self.nodes = [
            self.start("holdfast", "serve", RANK=rank, SIZE=6, NODE=f"n{rank}", MEMORY="1GiB")
            for rank in range(6)
        ]
        self.store = holdfast.attach(directory, retry_for=120)

    def start(self, *command, **more):
        settings = {f"HOLDFAST_{k}": str(v) for k, v in {**self.settings, **more}.items()}
        self.started.append(subprocess.Popen([*map(str, command)], env={**os.environ, **settings}))
        return self.started[-1]


@pytest.fixture
def servers(tmp_path):
    job = Servers(tmp_path / "servers")
    yield job
    job.store.close()
    for process in job.started:
        process.kill()
        process.wait()
