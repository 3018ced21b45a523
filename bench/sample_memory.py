"""Samples RssAnon + RssShmem of the pids given as arguments, until standard input ends.

Prints an empty line on starting, and at the end JSON: each one's peak, and the number of samples.
It is a program of its own so that a busy client, holding Python's lock, cannot delay a sample.
"""

import json
import re
import select
import sys
import time

SAMPLE_SECONDS = 0.01
# Of one core. With hundreds of nodes, samples are spaced out to keep within it.
LARGEST_SHARE_OF_TIME = 0.25

_PRIVATE_KIB = re.compile(rb"Rss(?:Anon|Shmem):\s*(\d+)")


def private_bytes(pid: str, ended: set[str]) -> int:
    """0 for a process that has ended, and from then on: its pid may go to another process."""
    if pid in ended:
        return 0
    try:
        with open(f"/proc/{pid}/status", "rb", buffering=0) as file:
            return 1024 * sum(map(int, _PRIVATE_KIB.findall(file.read(4096))))
    except (FileNotFoundError, ProcessLookupError):
        ended.add(pid)
        return 0
    except OSError:
        return 0


def main(pids: list[str]) -> None:
    print(flush=True)
    peaks, samples, pause = [0] * len(pids), 0, 0.0
    ended: set[str] = set()
    while not select.select([sys.stdin], [], [], pause)[0]:
        started = time.process_time()
        peaks = [
            max(peak, private_bytes(pid, ended)) for peak, pid in zip(peaks, pids, strict=True)
        ]
        samples += 1
        spent = time.process_time() - started
        pause = max(SAMPLE_SECONDS, spent / LARGEST_SHARE_OF_TIME - spent)
    print(json.dumps([peaks, samples]))


if __name__ == "__main__":
    main(sys.argv[1:])
