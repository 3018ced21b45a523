"""One line that shows how a wait is going: redrawn in a terminal, a bar in a notebook.

Scripts, logs and other threads see nothing unless they ask. The bar leaves no trace when it closes.
"""

import contextlib
import contextvars
import html
import shutil
import sys
import threading
import time
from collections.abc import Iterator
from typing import Any, Protocol

from .errors import printable
from .records import JobStatus

# A wait that is shorter than this shows nothing.
QUIET_SECONDS = 0.5
BAR_CELLS = 20


class _Surface(Protocol):
    def draw(self, fraction: float, text: str) -> None: ...

    def erase(self) -> None: ...


class _Terminal:
    def __init__(self) -> None:
        self._width = 0  # Of what is on the line now.

    def draw(self, fraction: float, text: str) -> None:
        bar = ("#" * int(fraction * BAR_CELLS)).ljust(BAR_CELLS, "-")
        # A line that wraps cannot be redrawn.
        line = f"[{bar}] {text}"[: shutil.get_terminal_size().columns - 1]
        print("\r" + line.ljust(self._width), end="", file=sys.stderr, flush=True)
        self._width = len(line)

    def erase(self) -> None:
        if self._width:
            print("\r" + " " * self._width + "\r", end="", file=sys.stderr, flush=True)
        self._width = 0


class _Notebook:
    """Plain HTML that is updated in place, so that no widget extension is needed."""

    def __init__(self) -> None:
        self._handle: Any = None

    def draw(self, fraction: float, text: str) -> None:
        bar = f'<progress value="{fraction:.3f}"></progress> {html.escape(text)}'
        self._display({"text/html": bar, "text/plain": text})

    def erase(self) -> None:
        if self._handle:
            self._display({"text/html": "", "text/plain": ""})

    def _display(self, content: dict[str, str]) -> None:
        if self._handle:
            self._handle.update(content, raw=True)
        else:
            self._handle = sys.modules["IPython.display"].display(
                content, raw=True, display_id=True
            )


class ProgressBar:
    """`wanted` is the user's `progress=`: None shows the bar only if somebody is watching."""

    def __init__(self, wanted: bool | None):
        notebook = _in_notebook()
        if wanted is None:
            watched = notebook or (sys.stderr is not None and sys.stderr.isatty())
            wanted = watched and threading.current_thread() is threading.main_thread()
        self.visible = wanted
        self._surface: _Surface = _Notebook() if notebook else _Terminal()
        self._quiet_until = time.monotonic() + QUIET_SECONDS
        self._whole = _bar_of_call.get()

    def show(self, fraction: float, text: str) -> None:
        if self._whole:
            self._whole.show(fraction, text)
        elif self.visible and time.monotonic() >= self._quiet_until:
            self._surface.draw(fraction, f"{int(100 * fraction)}% {text}")

    def erase(self) -> None:
        """Makes way for the caller's own output. The next `show` brings the bar back."""
        self._surface.erase()


class CallBar:
    """One bar for a call that takes several jobs. It never goes back, though `jobs` may grow."""

    def __init__(self, bar: ProgressBar):
        self._bar, self._fraction = bar, 0.0
        self.done, self.jobs = 0, 1

    def show(self, of_current_job: float = 0, text: str = "") -> None:
        jobs = max(self.jobs, self.done + 1)
        self._fraction = max(self._fraction, (self.done + of_current_job) / jobs)
        self._bar.show(self._fraction, f"job {self.done + 1} of {jobs} {text}")


_bar_of_call = contextvars.ContextVar[CallBar | None]("bar_of_call", default=None)


@contextlib.contextmanager
def one_bar(wanted: bool | None) -> Iterator[CallBar]:
    """Within the block, the wait for each job moves this bar, and shows none of its own."""
    bar = ProgressBar(wanted)
    before = _bar_of_call.set(whole := CallBar(bar))
    try:
        yield whole
    finally:
        _bar_of_call.reset(before)
        bar.erase()


def describe(status: JobStatus) -> str:
    """Such as "scan-7: about 3 min left, on 32 nodes"."""
    parts: list[str] = [status.state]
    if status.seconds_left is not None:
        parts = [f"about {duration(status.seconds_left)} left"]
    if status.starts_in_seconds is not None:
        parts.append(f"starts in about {duration(status.starts_in_seconds)}")
    if nodes := sum(len(gang.nodes) for gang in status.gangs):
        parts.append(f"on {nodes} nodes" if nodes > 1 else "on 1 node")
    if status.reason:
        parts.append(status.reason)
    return printable(f"{status.name or status.id}: {', '.join(parts)}")


def duration(seconds: float) -> str:
    """No more precise than an estimate deserves."""
    if seconds >= 2 * 3600:
        return f"{seconds / 3600:.1f} h"
    return f"{seconds / 60:.0f} min" if seconds >= 120 else f"{max(seconds, 1):.0f} s"


def _in_notebook() -> bool:
    ipython = sys.modules.get("IPython")
    return hasattr(ipython and ipython.get_ipython(), "kernel")
