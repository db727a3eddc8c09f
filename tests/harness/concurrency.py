"""Background threads and polling."""

import threading
import time
from collections.abc import Callable
from concurrent.futures import Future


def start_thread(function, *arguments):
    """Runs `function` in a daemon thread, and returns the future of its result."""
    future = Future()

    def run_function():
        try:
            future.set_result(function(*arguments))
        except BaseException as error:
            future.set_exception(error)

    threading.Thread(target=run_function, daemon=True).start()
    return future


def poll_until(
    predicate: Callable[[], object], timeout_seconds: float, interval_seconds: float = 0.1
) -> bool:
    """Returns whether `predicate` became true before the timeout."""
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_seconds)
    return True


def wait_until(predicate: Callable[[], object], timeout_seconds: float = 60) -> None:
    """Fails the test unless `predicate` becomes true before the timeout."""
    is_true = poll_until(predicate, timeout_seconds, 0.05)
    assert is_true, f"condition is false after {timeout_seconds} s"
