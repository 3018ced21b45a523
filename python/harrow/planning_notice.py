"""Tells a user who is waiting for a long search that it is one."""

import contextlib
import os
import sys
import tempfile
import threading
from collections.abc import Iterator

# The `harrow` command's own notice begins with the same words, after the same time.
FIRST_WORDS = "still planning"
NOTICE_SECONDS = 10
# The pipe's own end may never come: a fork in another thread keeps a copy of it open.
_LAST_LINE = "\0\n"


def _tell(line: str) -> None:
    sys.stderr.write(f"harrow: {line.strip()}\n")


def tell_of_long_search() -> None:
    _tell(
        f"{FIRST_WORDS} after {NOTICE_SECONDS} s: unless you set its seconds, the search "
        "for an order may take a tenth of the job's time, up to 5 minutes"
    )


@contextlib.contextmanager
def planning_notice() -> Iterator[threading.Event]:
    """Prints one line if the block is still running so long after it has set the event."""
    began, ended = threading.Event(), threading.Event()

    def wait_and_tell() -> None:
        began.wait()
        if not ended.wait(NOTICE_SECONDS):
            tell_of_long_search()

    with contextlib.suppress(RuntimeError):  # No thread starts while Python is ending.
        threading.Thread(target=wait_and_tell, daemon=True).start()
    try:
        yield began
    finally:
        ended.set()
        began.set()


@contextlib.contextmanager
def standard_error() -> Iterator[tuple[int, list[str]]]:
    """A pipe for the command's standard error, and its lines. A notice is passed on at once."""
    reading, writing = os.pipe()
    lines: list[str] = []

    def read() -> None:
        with open(reading, encoding="utf-8", errors="replace") as pipe:
            for line in pipe:
                if line == _LAST_LINE:
                    return
                (_tell if line.startswith(FIRST_WORDS) else lines.append)(line)

    reader = threading.Thread(target=read, daemon=True)
    try:
        reader.start()
    except RuntimeError:  # Python is ending. Nobody would empty a pipe.
        os.close(reading)
        os.close(writing)
        with tempfile.TemporaryFile("w+", encoding="utf-8", errors="replace") as file:
            yield file.fileno(), lines
            file.seek(0)
            lines += file
        return
    try:
        yield writing, lines
    finally:
        with contextlib.suppress(BrokenPipeError):
            os.write(writing, f"\n{_LAST_LINE}".encode())
        os.close(writing)
    reader.join()
