"""Uploads that are small to send, and costly to a node that believes them."""

import io
import json
import struct
import zipfile
from collections.abc import Callable, Iterable

END_RECORD = "<4s4H2IH"


def npy(type: str, shape: tuple, data: bytes) -> bytes:
    header = repr({"descr": type, "fortran_order": False, "shape": shape}).encode()
    return b"\x93NUMPY\x02\x00" + struct.pack("<I", len(header)) + header + data


def archive(entries: dict[str, bytes], method: int = zipfile.ZIP_DEFLATED) -> bytes:
    file = io.BytesIO()
    with zipfile.ZipFile(file, "w", method, compresslevel=1) as zip:
        for name, content in entries.items():
            zip.writestr(f"{name}.npy", content)
    return file.getvalue()


def text(structure: str) -> bytes:
    return npy(f"|S{len(structure)}", (), structure.encode())


def network(inputs: list, output: list, size: int, method: int = zipfile.ZIP_DEFLATED) -> bytes:
    """Every index has `size`. Only tensors of at most 4,096 elements get their values."""
    sizes = {label: size for labels in inputs for label in labels}
    entries = {
        "network": text(json.dumps({"inputs": inputs, "output": output, "size_dict": sizes}))
    }
    for number, labels in enumerate(inputs):
        elements = size ** len(labels)
        values = b"\1" * elements if elements <= 4096 else b""
        entries[f"t{number}"] = npy("|u1", (size,) * len(labels), values)
    return archive(entries, method)


def ring(tensors: int = 3, **arguments) -> bytes:
    return network([[i, (i + 1) % tensors] for i in range(tensors)], [], 2, **arguments)


def filled(head: str, parts: Iterable[str], tail: str, length: int) -> str:
    """As many of the parts as make about `length` characters."""
    whole = io.StringIO()
    whole.write(head)
    for part in parts:
        if whole.write(part) and whole.tell() > length:
            return whole.getvalue() + tail
    raise ValueError("too few parts")


def directory(entries: int, extra: bytes = b"") -> bytes:
    """A zip's list of entries, each as short as can be."""
    fields = (b"PK\1\2", 20, 20, *[0] * 7, 6, len(extra), *[0] * 5)
    head = struct.pack("<4s6H3I5H2I", *fields)
    return b"".join(head + b"%06x" % number + extra for number in range(entries))


def end_record(entries: int, size: int) -> bytes:
    return struct.pack(END_RECORD, b"PK\5\6", 0, 0, entries, entries, size, 0, 0)


def listed(entries: int, extra: bytes = b"") -> bytes:
    listing = directory(entries, extra)
    return listing + end_record(entries % 65536, len(listing))


def zip64(listing: bytes, entries: int, plain_size: int) -> bytes:
    """The plain end record says `plain_size`; readers believe the zip64 one."""
    size = len(listing)
    record = struct.pack("<4sQ2H2I4Q", b"PK\6\6", 44, 45, 45, 0, 0, entries, entries, size, 0)
    locator = struct.pack("<4sIQI", b"PK\6\7", 0, size, 1)
    plain = struct.pack(END_RECORD, b"PK\5\6", 0, 0, 0xFFFF, 0xFFFF, plain_size, 0, 0)
    return listing + record + locator + plain


def with_options(line: str | dict, body: bytes | None = None) -> bytes:
    line = line if isinstance(line, str) else json.dumps(line, separators=(",", ":"))
    return line.encode() + b"\n" + (body or ring())


def structure_of(head: str, part: Callable[[int], str], tail: str, length: int) -> bytes:
    return archive({"network": text(filled(head, map(part, range(length)), tail, length))})
