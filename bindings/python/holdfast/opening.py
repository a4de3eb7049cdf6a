"""Starting a rank, or attaching to a job."""

from __future__ import annotations

import contextlib
import math
import numbers
import threading
from collections.abc import Mapping
from typing import Any

from . import _native
from .errors import Error, InvalidArgument
from .paths import Path, encoded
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
    reads: str | None = None,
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
        reads=reads,
        log=log,
    )
    counts = dict(rank=rank, size=size, copies=copies, links=links)
    try:
        options = _options(texts, counts, timeout, retry_for)
    except Exception:
        if comm is not None:
            _fail_all_ranks(comm)
        raise
    return _start(options, timeout, guest=False, comm=comm)


def attach(
    dir: Path | None = None, *, timeout: float | None = None, retry_for: float | None = None
) -> Store:
    """Connects to the running job in `dir` as a guest, which makes calls but stores nothing."""
    return _start(_options({"dir": dir}, {}, timeout, retry_for), timeout, guest=True)


def open_snapshot(path: Path) -> Store:
    """Opens a snapshot, or the newest in a directory of them, to get and scan with no job."""
    return Store(_native.open_snapshot(encoded(path)))


def _options(
    texts: Mapping[str, Path | None],
    counts: Mapping[str, int | None],
    timeout: float | None = None,
    retry_for: float | None = None,
) -> _native.Options:
    options = _native.Options()
    for name, text in texts.items():
        if text is not None:
            setattr(options, name, encoded(text))
    for name, number in counts.items():
        if number is None:
            continue
        # Below this, a number would mean "not given" to the C API.
        least = 0 if name == "rank" else 1
        if not hasattr(number, "__index__") or not least <= number < 2**31:
            raise InvalidArgument(f"the option {name} is {number!r}; give an int from {least} up")
        setattr(options, name, number)
    if retry_for is not None:
        if not isinstance(retry_for, numbers.Real) or not retry_for >= 0:
            raise InvalidArgument(f"the option retry_for is {retry_for!r}; give 0 or more seconds")
        # To the C API, 0 means "not given".
        options.retry_for = float(retry_for) or -math.inf
    if timeout is not None and (not hasattr(timeout, "__float__") or not float(timeout) > 0):
        raise InvalidArgument(
            f"the option timeout is {timeout!r}; give a number of seconds above 0"
        )
    return options


def _fail_all_ranks(comm: Any) -> None:
    """The others wait in the library's all-gather. It tells them of a setting that it refuses."""
    refused = {"rank": comm.Get_rank(), "size": comm.Get_size(), "copies": 1}
    with contextlib.suppress(Error):
        _start(_options({}, refused), None, guest=False, comm=comm)


def _start(
    options: _native.Options, timeout: float | None, *, guest: bool, comm: Any = None
) -> Store:
    main_thread = threading.main_thread().ident or 0
    all_gather = None if comm is None else comm.Allgather
    return Store(_native.Store(options, timeout or 0, guest, main_thread, all_gather))
