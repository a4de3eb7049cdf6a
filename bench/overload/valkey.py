"""Puts a Valkey cluster on a job's nodes instead of Holdfast: a shard for each rank."""

from __future__ import annotations

import ctypes
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from valkey_cluster import LOOPBACK, REPLICAS, Place, start_cluster

from .job import Job


@contextmanager
def _inside(namespace: str) -> Iterator[None]:
    def enter(descriptor: int) -> None:
        if ctypes.CDLL(None, use_errno=True).setns(descriptor, 0) != 0:
            raise OSError(ctypes.get_errno(), "cannot enter a network namespace")

    with open("/proc/thread-self/ns/net", "rb") as own, open(namespace, "rb") as other:
        enter(other.fileno())
        try:
            yield
        finally:
            enter(own.fileno())


def launch(job: Job) -> dict[str, Any]:
    """Returns what a caller needs to connect. This thread stays on the job's network meanwhile."""
    case, links = job.case, job.links
    if links.private:
        job.stack.enter_context(_inside(job.stage.namespace))
    wrapper = ["setpriv", "--pdeathsig", "KILL", *job.stage.on_its_cores]

    def place(node: int) -> Place:
        if not links.addresses:
            return Place(LOOPBACK, wrapper)
        return Place(
            links.addresses[node], ["nsenter", f"--net={links.namespaces[node]}", *wrapper]
        )

    shards, job.copies = case.nodes * case.ranks, 1 + REPLICAS
    places = [
        place((shard + copy) % case.nodes) for copy in range(job.copies) for shard in range(shards)
    ]
    cluster = job.stack.enter_context(start_cluster(job.setup.valkey, shards, 1, places))
    return {"hosts": cluster.hosts, "ports": cluster.ports}
