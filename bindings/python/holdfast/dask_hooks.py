"""Makes a run of Dask's threaded scheduler an operation, as it raises while its tasks go on."""

from __future__ import annotations

import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import wraps
from typing import Any

from .operations import operation_of_threads, within_current_operations


def install_if_loaded() -> None:
    """Importing Dask is left to the program, as that reads its settings, and fails at exit."""
    threaded: Any = sys.modules.get("dask.threaded")
    run: Any = getattr(threaded, "get_async", None)
    if run is None or hasattr(run, "holdfast_hook"):
        return

    @wraps(run)
    def run_as_operation(submit: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
        def submit_within(task: Callable[..., Any], *its_args: Any) -> Any:
            return submit(within_current_operations(task), *its_args)

        # A pool of another kind may pickle its tasks.
        has_threads = isinstance(getattr(submit, "__self__", None), ThreadPoolExecutor)
        with operation_of_threads():
            return run(submit_within if has_threads else submit, *args, **kwargs)

    vars(run_as_operation)["holdfast_hook"] = True
    threaded.get_async = run_as_operation
