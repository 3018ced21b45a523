"""What can be seen in the nodes' folders, by docs/formats/store.md."""

import contextlib
import hashlib
import os
from collections import defaultdict
from pathlib import Path

Folders = dict[str, Path]  # Each node's --data, by its id.
# A snapshot has a job's result within this many bytes of the key of its end.
END_BYTES = 8 << 10


def names_in(folder: Path) -> list[str]:
    try:
        return os.listdir(folder)
    except OSError:
        return []


def is_an_upload(blob: Path) -> bool:
    """One begins with its line of options, or else is an .npz file. Only three nodes hold it."""
    try:
        with blob.open("rb") as file:
            return file.read(2) in (b'{"', b"PK")
    except OSError:
        return False


def holds_an_upload(folders: Folders, job: str) -> bool:
    blobs = (data / "store" / "blobs" / job for data in folders.values())
    return any(is_an_upload(folder / name) for folder in blobs for name in names_in(folder))


def formats_of(folders: Folders) -> dict[str, int]:
    """Each node's active format is at least this: docs/formats/versions.md."""
    formats = {}
    for node, data in folders.items():
        with contextlib.suppress(OSError, IndexError):
            formats[node] = (data / "format").read_bytes()[0]
    return formats


def holders_by_blob(folders: Folders, job: str) -> dict[str, list[str]]:
    """For each blob of the job, the nodes that have an undamaged copy."""
    holders = defaultdict(list)
    for node, data in folders.items():
        folder = data / "store" / "blobs" / job
        for name in names_in(folder):
            if _digest_of(folder / name) == name:
                holders[name].append(node)
    return dict(holders)


def holders_of_result(folders: Folders, job: str, result: dict) -> list[str]:
    """The nodes that have its very bytes, as a blob or in an undamaged file of the archive."""
    holders = set(holders_by_blob(folders, job).get(result["sha256"], []))
    for _ in range(
        2
    ):  # A file may be packed into a volume on nodes that the first round has passed.
        for node in folders.keys() - holders:
            folder = folders[node] / "store" / "archive"
            if any(_archives(folder / name, job, result) for name in names_in(folder)):
                holders.add(node)
    return sorted(holders)


def checkpoints_are_whole(folders: Folders, job: str) -> bool:
    """Whether the job has some, with all their shards. The last of several may be under way."""
    shards = defaultdict(set)
    for folder in (data / "store" / "shards" for data in folders.values()):
        for name in (name for name in names_in(folder) if name.startswith(f"{job}.")):
            shards[tuple(map(int, name.split(".")[1:]))].update(names_in(folder / name))
    by_age = [shards[checkpoint] for checkpoint in sorted(shards) if shards[checkpoint]]
    return bool(by_age) and all(map(_are_all_shards, by_age[:-1] or by_age))


def _are_all_shards(names: set[str]) -> bool:
    captures = {(rank, int(count)) for rank, _, _, count in (name.split("-") for name in names)}
    return len(names) == sum(count for _, count in captures)


def _archives(file: Path, job: str, result: dict) -> bool:
    with contextlib.suppress(OSError, ValueError):
        content = file.read_bytes()
        key = content.index(f"end/{job}".encode())
        return file.name.endswith(hashlib.sha256(content).hexdigest()) and any(
            hashlib.sha256(content[start : start + result["bytes"]]).hexdigest() == result["sha256"]
            for start in range(key, key + END_BYTES)
        )
    return False


def _digest_of(file: Path) -> str | None:
    try:
        return hashlib.sha256(file.read_bytes()).hexdigest()
    except OSError:
        return None
