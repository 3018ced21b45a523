"""Files of events, one JSON object a line. Times are seconds on this machine's monotonic clock."""

import json
import threading
import time
from pathlib import Path
from typing import Any

Event = dict[str, Any]


class EventLog:
    """For any number of threads. Each line is written at once, so others can follow the file."""

    def __init__(self, path: Path, **start: Any):
        self._file = path.open("w", buffering=1)
        self._lock = threading.Lock()
        self.write("start", unix=time.time(), **start)

    def write(self, event: str, **fields: Any) -> None:
        line = json.dumps({"event": event, "time": time.monotonic(), **fields})
        with self._lock:
            self._file.write(line + "\n")


class Follower:
    """Reads the events that are added to a file from now on."""

    def __init__(self, path: Path):
        self._path = path
        self._offset = path.stat().st_size

    def news(self) -> list[Event]:
        with self._path.open("rb") as file:
            file.seek(self._offset)
            lines = [line for line in file if line.endswith(b"\n")]
        self._offset += sum(map(len, lines))
        # The first may be the tail of a line that was being written when we began.
        return [json.loads(line) for line in lines if line.startswith(b'{"event"')]


def read_events(path: Path) -> list[Event]:
    with path.open() as file:
        return [json.loads(line) for line in file if line.endswith("\n")]
