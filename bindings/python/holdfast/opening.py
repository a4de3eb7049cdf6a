"""Starting a rank, or attaching to a job."""

from __future__ import annotations

import contextlib
from typing import Any

from . import _native
from .errors import Error, InvalidArgument
from .paths import Path, encoded
from .starting import checked_options, start, start_guest
from .store import Store


def open(
    dir: Path | None = None,
    *,
    rank: int | None = None,
    size: int | None = None,
    node: str | None = None,
    domain: str | None = None,
    topology: Path | None = None,
    address: str | None = None,
    ports: str | None = None,
    copies: int | None = None,
    memory: str | int | None = None,
    links: int | None = None,
    restore: Path | None = None,
    log: str | None = None,
    timeout: float | None = None,
    retry_for: float | None = None,
    comm: Any = None,
) -> Store:
    """Makes this process a rank of the job, and returns once all ranks have arrived.

    An option that is left out comes from its variable, such as HOLDFAST_DIR, or from the launcher.
    With `retry_for`, each call waits, repeats and settles by itself for up to that many seconds.
    `comm`, a communicator of mpi4py, gives the rank and the size, and makes `dir` optional.
    """
    if comm is not None:
        if not hasattr(comm, "Allgather"):
            raise InvalidArgument(f"the option comm is {comm!r}; give a communicator of mpi4py")
        rank, size = comm.Get_rank(), comm.Get_size()
    texts = dict(
        dir=dir,
        node=node,
        domain=domain,
        topology=topology,
        address=address,
        ports=ports,
        memory=None if memory is None else str(memory),
        restore=restore,
        log=log,
    )
    counts = dict(rank=rank, size=size, copies=copies, links=links)
    try:
        options = checked_options(texts, counts, timeout, retry_for)
    except Exception:
        if comm is not None:
            _fail_all_ranks(comm)
        raise
    return Store(start(options, timeout, guest=False, comm=comm))


def attach(
    dir: Path | None = None, *, timeout: float | None = None, retry_for: float | None = None
) -> Store:
    """Connects to the running job in `dir` as a guest, which makes calls but stores nothing."""
    return Store(start_guest(dir, timeout, retry_for))


def open_snapshot(path: Path) -> Store:
    """Opens a snapshot, or the newest in a directory of them, to get and scan with no job."""
    return Store(_native.open_snapshot(encoded(path)))


def _fail_all_ranks(comm: Any) -> None:
    """The others wait in the library's all-gather. It tells them of a setting that it refuses."""
    refused = {"rank": comm.Get_rank(), "size": comm.Get_size(), "copies": 1}
    with contextlib.suppress(Error):
        start(checked_options({}, refused), None, guest=False, comm=comm)
