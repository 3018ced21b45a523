"""What can be seen in the nodes' folders, by docs/formats/store.md."""

import hashlib
import os
from collections import defaultdict
from pathlib import Path

Folders = dict[str, Path]  # Each node's --data, by its id.


def names_in(folder: Path) -> list[str]:
    try:
        return os.listdir(folder)
    except OSError:
        return []


def holders_by_blob(folders: Folders, job: str) -> dict[str, list[str]]:
    """For each blob of the job, the nodes that have an undamaged copy."""
    holders = defaultdict(list)
    for node, data in folders.items():
        folder = data / "store" / "blobs" / job
        for name in names_in(folder):
            if _digest_of(folder / name) == name:
                holders[name].append(node)
    return dict(holders)


def _digest_of(file: Path) -> str | None:
    try:
        return hashlib.sha256(file.read_bytes()).hexdigest()
    except OSError:
        return None
