"""How the program has ended, and what a store needs in order to end after it."""

from __future__ import annotations

import atexit
import contextlib
import faulthandler
import os
import signal
import sys
import threading
import traceback
from collections.abc import Callable, Iterator
from multiprocessing import active_children, parent_process
from multiprocessing.connection import wait
from multiprocessing.process import BaseProcess
from multiprocessing.util import Finalize, is_exiting
from pathlib import Path
from typing import Any

from ._native import fail_at_exit, will_fail_at_exit
from .errors import Error


def is_failure(error: BaseException | None) -> bool:
    return error is not None and not (isinstance(error, SystemExit) and not error.code)


def fatal_error() -> BaseException | None:
    """The exception that is ending the program. One that was handled, or inherited, is not that."""
    _, error, trace = sys.exc_info()
    if trace and trace.tb_frame.f_globals.get("__name__") == BaseProcess.__module__:
        return error  # It has come out of a child's `run`.
    trace = getattr(sys, "last_traceback", None)
    if trace and trace.tb_frame.f_back is None and not hasattr(sys, "ps1"):
        return getattr(sys, "last_value", None)  # It has come out of the outermost frame.
    return exit_watch.failure


def is_dropped_by_exit() -> bool:
    """Whether no code has set off this finalizer, as when Python frees a SystemExit's frames."""
    *_, (outermost, _) = traceback.walk_stack(sys._getframe())
    return (
        outermost.f_code is Finalize.__call__.__code__
        and threading.current_thread() is threading.main_thread()
        and parent_process() is None
    )


@contextlib.contextmanager
def reporting_background_puts() -> Iterator[None]:
    """For a call that may raise an earlier put's failure, which no exit handler may swallow."""
    try:
        yield
    except Error as error:
        if (
            "the background put of" in str(error)
            and threading.current_thread() is threading.main_thread()
        ):
            fail_if_exiting(error)
        raise


def fail_if_exiting(error: Exception) -> None:
    """Python prints an exit handler's exception, and then exits with 0."""
    if is_exiting() or not threading.main_thread().is_alive():
        fail_at_exit(str(error).encode(errors="backslashreplace"))
        pass_failure_to_exit()


def pass_failure_to_exit() -> None:
    """The library changes the status in C's exit, which a child of multiprocessing may skip."""
    if will_fail_at_exit() and parent_process() is not None:
        Finalize(None, _fail_child, exitpriority=-sys.maxsize)  # After all others.
        end_late_if_need_be(lambda: None)


def end_late_if_need_be(end: Callable[[], None], in_finalizers: bool = False) -> None:
    """For code that outlasts a child's `run`: a finalizer that it adds may never be called."""
    is_main = threading.current_thread() is threading.main_thread()
    is_late = is_exiting() and (in_finalizers or not is_main)
    if is_late and parent_process() is not None:
        Closer(end, [], awaits_main=True).start()


def _fail_child() -> None:
    error = fatal_error()
    code = error.code if isinstance(error, SystemExit) else None
    if is_failure(error) and not (isinstance(code, int) and code % 256 == 0):
        return  # It has a status of its own.
    main = threading.main_thread()
    if threading.current_thread() is main and main.is_alive():
        sys.exit(1)
    # Python ignores a sys.exit by now.
    with contextlib.suppress(AttributeError, OSError, ValueError):
        sys.stdout.flush()
        sys.stderr.flush()
    os._exit(1)


class Closer(threading.Thread):
    """Closes a store once the process's other threads, and the given children, have ended."""

    def __init__(
        self, close: Callable[[], None], workers: list[BaseProcess], awaits_main: bool
    ) -> None:
        super().__init__(name="holdfast-close", daemon=False)
        self._close = close
        self._workers = workers
        self._awaits_main = awaits_main

    def run(self) -> None:
        for worker in self._workers:
            wait([worker.sentinel])
        if self._awaits_main:
            threading.main_thread().join()
        while threads := working_threads():
            threads[0].join()
        self._close()
        if will_fail_at_exit() and parent_process() is not None:
            _fail_child()


def working_threads() -> list[threading.Thread]:
    """Those that Python waits for before it exits."""
    return [
        thread
        for thread in threading.enumerate()
        if thread.is_alive()
        and not (thread.daemon or thread is threading.main_thread() or isinstance(thread, Closer))
    ]


def working_children() -> tuple[list[BaseProcess], list[BaseProcess]]:
    """Those that Python waits for before it exits: ranks of this process's jobs, and the rest."""
    children = [child for child in active_children() if not child.daemon]
    ranks = [child for child in children if _jobs_of(child.pid) & _jobs_of(os.getpid())]
    return ranks, [child for child in children if child not in ranks]


def _jobs_of(process: int | None) -> set[bytes]:
    """A rank's thread is named after its job."""
    names = set()
    for name in Path(f"/proc/{process}/task").glob("*/comm"):
        with contextlib.suppress(OSError):  # The thread has ended.
            names.add(name.read_bytes())
    return {name for name in names if name.startswith(b"holdfast:")}


class ExitWatch:
    """Learns the status of the sys.exit that ends the program. Python 3.12 is the first to tell."""

    _TOOL = 4  # Python gives the lower numbers to debuggers, coverage and profilers.

    def __init__(self) -> None:
        self.failure: SystemExit | None = None

    def start_with_mpi(self) -> None:
        """Starts once mpi4py is loaded. Without that, C's exit tells the status soon enough."""
        if not hasattr(sys, "monitoring"):
            return
        if "mpi4py.MPI" in sys.modules:
            self._start()
        elif self not in sys.meta_path:
            sys.meta_path.insert(0, self)

    def find_spec(self, name: str, path: object = None, target: object = None) -> None:
        """Python asks this about each import. It leaves the module to the other finders."""
        if name == "mpi4py.MPI":
            self._start()

    def _start(self) -> None:
        monitoring: Any = vars(sys)["monitoring"]
        with contextlib.suppress(
            ValueError
        ):  # It has been started, or another tool has the number.
            monitoring.use_tool_id(self._TOOL, "holdfast")
            monitoring.register_callback(self._TOOL, monitoring.events.PY_UNWIND, self._on_unwind)
            monitoring.set_events(self._TOOL, monitoring.events.PY_UNWIND)
            atexit.register(monitoring.set_events, self._TOOL, 0)

    def _on_unwind(self, _code: object, _offset: int, error: BaseException) -> None:
        if not isinstance(error, SystemExit) or sys._getframe(1).f_back is not None:
            return
        main = threading.main_thread()
        # An exit function has no caller either, but its status does not count.
        if error.code and threading.get_ident() == main.ident and main.is_alive():
            self.failure = SystemExit(error.code)  # The original would keep its frames alive.


exit_watch = ExitWatch()


class _SignalIgnorer:
    def __del__(self) -> None:
        for number in signal.valid_signals() - {signal.SIGCHLD}:  # Ignoring it reaps children.
            dumps_stacks = False
            with contextlib.suppress(RuntimeError):  # For a fatal signal.
                dumps_stacks = faulthandler.unregister(number)  # type: ignore[func-returns-value]
            handler = signal.getsignal(number)
            if dumps_stacks or (callable(handler) and handler is not signal.default_int_handler):
                signal.signal(number, signal.SIG_IGN)


def outlive_handled_signals() -> None:
    """Ignores the signals that the program handles, which would kill once the interpreter is gone.

    Ctrl-C still ends the process, unless the program has a handler of its own for it.
    """
    # Exit functions may yet set handlers. Python drops their arguments once all of them have run.
    atexit.register(id, _SignalIgnorer())
