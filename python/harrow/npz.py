"""Writes .npz files. numpy takes as long for each tiny array as for 50 kB, and holds the GIL."""

import functools
import io
import struct
import zlib
from collections.abc import Mapping
from typing import IO, Any

import numpy as np

# Beyond either, numpy writes the file: it copies no whole array, and knows zip's 64-bit records.
_MOST_BYTES = 2**26
_MOST_ENTRIES = 2**16 - 2
_ZIP_VERSION, _FIRST_OF_1980 = 20, 33


def write_npz(file: IO[bytes], entries: Mapping[str, Any]) -> None:
    """As `numpy.savez`, for arrays of numbers with ASCII names, at the start of a file."""
    arrays = {name: np.asarray(values) for name, values in entries.items()}
    size = sum(one.nbytes for one in arrays.values())
    if len(arrays) > _MOST_ENTRIES or size > _MOST_BYTES or not hasattr(file, "write"):  # A path.
        np.savez(file, **entries)
        return
    directory, offset = bytearray(), 0
    for name, array in arrays.items():
        path = f"{name}.npy".encode("ascii")
        content = _npy_header(array.dtype.str, array.shape) + array.tobytes()
        sizes = len(content), len(content), len(path), 0
        facts = struct.pack(
            "<5H3I2H", _ZIP_VERSION, 0, 0, 0, _FIRST_OF_1980, zlib.crc32(content), *sizes
        )
        directory += struct.pack("<4sH26s3H2I", b"PK\1\2", _ZIP_VERSION, facts, 0, 0, 0, 0, offset)
        directory += path
        entry = b"".join((b"PK\3\4", facts, path, content))
        file.write(entry)
        offset += len(entry)
    counts = len(arrays), len(arrays)
    file.write(directory)
    file.write(struct.pack("<4s4H2IH", b"PK\5\6", 0, 0, *counts, len(directory), offset, 0))
    file.flush()


@functools.lru_cache(maxsize=1024)
def _npy_header(dtype: str, shape: tuple[int, ...]) -> bytes:
    header = io.BytesIO()
    fields = {"descr": dtype, "fortran_order": False, "shape": shape}
    np.lib.format.write_array_header_1_0(header, fields)
    return header.getvalue()
