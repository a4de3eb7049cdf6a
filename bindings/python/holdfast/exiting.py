"""What a rank needs in order to serve on after its program has ended."""

from __future__ import annotations

import os
import signal
import sys
import threading
import traceback
from collections.abc import Callable

from .errors import Error


class Closer(threading.Thread):
    """Closes a store once the process's other threads have ended."""

    def __init__(self, close: Callable[[], None]) -> None:
        super().__init__(name="holdfast-close", daemon=False)
        self._close = close

    def run(self) -> None:
        threading.main_thread().join()
        while threads := working_threads():
            threads[0].join()
        try:
            self._close()
        except Error:
            traceback.print_exc()
            sys.stdout.flush()
            sys.stderr.flush()
            os._exit(1)  # The process would do so next, with 0.


def working_threads() -> list[threading.Thread]:
    """Those that Python waits for before it exits."""
    return [
        thread
        for thread in threading.enumerate()
        if thread.is_alive()
        and not (thread.daemon or thread is threading.main_thread() or isinstance(thread, Closer))
    ]


def outlive_handled_signals() -> None:
    """Ignores the signals that the program handles, which would kill once the interpreter is gone.

    Ctrl-C still ends the process, unless the program has a handler of its own for it.
    """
    for number in signal.valid_signals() - {signal.SIGCHLD}:  # Ignoring that one reaps children.
        handler = signal.getsignal(number)
        if callable(handler) and handler is not signal.default_int_handler:
            signal.signal(number, signal.SIG_IGN)
