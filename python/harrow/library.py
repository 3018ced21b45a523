"""The engine inside this process, through the C functions of src/library/interface.h.

ctypes releases the interpreter's lock during each of them, so other threads go on.
"""

import atexit
import ctypes
import functools
import json
import os
import shutil
import threading
import weakref
from array import array
from pathlib import Path
from typing import Any

import numpy as np

from .command import ERROR_BY_EXIT_CODE, find_program
from .errors import HarrowError, Unavailable
from .options import MACHINE_OPTIONS, options_json
from .planning_notice import NOTICE_SECONDS, tell_of_long_search

_SEARCHING = -2
_BESIDE_THE_JOBS_OPTIONS = MACHINE_OPTIONS | {"planning_seconds"}
_SECONDS_TO_NOTICE_A_SIGNAL = 0.05
# With more or smaller arrays, converting them is a small part of the work. Larger ones are left to
# the engine, which can put its copy on a disk.
_MOST_WIDENED_ARRAYS, _WIDENED_SIZES = 4, range(2**12, 2**25)


class _EnginesMemory:
    """Bytes for numpy, whose arrays keep this object alive."""

    def __init__(self, address: int, size: int):
        self.__array_interface__ = {"data": (address, False), "shape": (size,), "typestr": "|u1"}


class Engine:
    def __init__(self, file: Path):
        call, text, number = ctypes.c_void_p, ctypes.c_char_p, ctypes.c_int
        self._library = ctypes.CDLL(str(file))
        signatures: list[Any] = [
            ("harrow_start", call, text, text, text, text),
            ("harrow_wait", number, call, ctypes.c_double),
            ("harrow_report", text, call),
            ("harrow_read", number, call, ctypes.c_void_p, ctypes.c_uint64),
            ("harrow_take", ctypes.c_void_p, call, ctypes.POINTER(ctypes.c_uint64)),
            ("harrow_free", None, ctypes.c_void_p, ctypes.c_uint64),
            ("harrow_stop", None, call),
            ("harrow_end", None, call),
            ("harrow_rest", None),
        ]
        for name, result, *arguments in signatures:
            function = getattr(self._library, name)
            function.restype, function.argtypes = result, arguments
        # Each call that is under way, with what it reads.
        self._calls: dict[int, Any] = {}
        self._lock = threading.RLock()  # Held while a call begins or ends.
        self._users = 0
        self._cores = os.sched_getaffinity(0)
        self.is_usable = True
        os.register_at_fork(
            before=self._before_fork, after_in_parent=self._in_parent, after_in_child=self._in_child
        )
        atexit.register(self._stop_all)

    def run(self, entries: dict[str, Any], options: dict[str, Any]) -> tuple[Any, np.ndarray]:
        """The result's JSON, and its bytes."""
        library = self._library
        machine = {name: options[name] for name in _BESIDE_THE_JOBS_OPTIONS & options.keys()}
        others = {name: value for name, value in options.items() if name not in machine}
        arrays, headers, places = _described(entries)
        request = (options_json(others), options_json(machine), headers, places)
        call = None
        try:
            with self._lock:
                self._users += 1
                if (cores := os.sched_getaffinity(0)) != self._cores:  # Kept threads have the old.
                    library.harrow_rest()
                    self._cores = cores
                call = library.harrow_start(*request)
                if not call:
                    raise Unavailable("the system has no room for another thread")
                self._calls[call] = request, arrays
            if not (code := self._wait(call)):
                summary = json.loads(library.harrow_report(call))
                code, content = self._content(call, summary["bytes"])
            if code:
                complaint = library.harrow_report(call).decode(errors="replace")
                raise ERROR_BY_EXIT_CODE.get(code, HarrowError)(complaint)
            return summary, content
        finally:
            with self._lock:
                if call:
                    # A signal may strike between any two lines, so the arrays are let go last.
                    in_use = self._calls.pop(call, None)
                    library.harrow_end(call)
                    del in_use
                self._users -= 1

    def _content(self, call: int, size: int) -> tuple[int, np.ndarray]:
        """With the exit code. A large result stays in the memory where the engine made it."""
        mapped = ctypes.c_uint64()
        if address := self._library.harrow_take(call, mapped):
            memory = _EnginesMemory(address, size)
            weakref.finalize(memory, self._library.harrow_free, address, mapped).atexit = False
            return 0, np.asarray(memory)
        content = np.empty(size, np.uint8)
        return self._library.harrow_read(call, _address(content), size), content

    def _wait(self, call: int) -> int:
        searches = 0
        while (code := int(self._library.harrow_wait(call, _SECONDS_TO_NOTICE_A_SIGNAL))) < 0:
            if code == _SEARCHING:
                searches += 1
                if searches == round(NOTICE_SECONDS / _SECONDS_TO_NOTICE_A_SIGNAL):
                    tell_of_long_search()
        return code

    def _before_fork(self) -> None:
        """A child would wait in vain for the threads that its parent had kept."""
        self._lock.acquire()
        self._library.harrow_rest()

    def _in_parent(self) -> None:
        self._lock.release()

    def _in_child(self) -> None:
        """Another thread's call may have held one of the engine's locks, and never will return."""
        self.is_usable &= not self._users
        self._calls, self._lock = {}, threading.RLock()

    def _stop_all(self) -> None:
        """Those of daemon threads, which must not be at work while the library is taken down."""
        with self._lock:
            self.is_usable = False
            for call in self._calls:
                self._library.harrow_stop(call)
                self._wait(call)
            self._library.harrow_rest()


def engine() -> Engine | None:
    """None if the program must be run instead."""
    found = _engine_beside(os.environ.get("HARROW_PROGRAM"))
    return found if found and found.is_usable else None


@functools.cache
def _engine_beside(_named_program: str | None) -> Engine | None:
    try:
        program = find_program()
        return Engine(Path(shutil.which(program) or program).resolve().with_name("libharrow.so"))
    except (OSError, AttributeError):
        # There is none, or an older one, or this Python has loaded an older C++ runtime.
        return None


def readable_in_place(arrays: Any) -> Any:
    """A few large arrays in doubles, if that is exact. numpy converts faster than the engine."""
    if not isinstance(arrays, list | tuple) or len(arrays) > _MOST_WIDENED_ARRAYS:
        return arrays
    return list(map(_widened, arrays))


def _widened(one: Any) -> Any:
    if type(one) is not np.ndarray or one.size not in _WIDENED_SIZES:
        return one
    if one.dtype.kind in "iu" and max(-int(one.min()), int(one.max())) > 2**53:
        return one
    wide = complex if one.dtype.kind == "c" else float
    return one.astype(wide, copy=False) if np.can_cast(one.dtype, wide) else one


def _described(entries: dict[str, Any]) -> tuple[list[np.ndarray], bytes, bytes]:
    """The arrays, of which only those with gaps are copied, and their headers and places."""
    arrays, headers, places = [], list[str](), array("Q")
    for name, value in entries.items():
        one = np.asarray(value)
        is_fortran = one.flags.fnc
        if not is_fortran and not one.flags.c_contiguous:
            one = one.copy()
        arrays.append(one)
        headers += name, _header(one.dtype, is_fortran, one.shape)
        places.extend((_address(one), one.nbytes))
    return arrays, "\n".join(headers).encode(), places.tobytes()


@functools.lru_cache(1024)
def _header(dtype: np.dtype[Any], is_fortran: bool, shape: tuple[int, ...]) -> str:
    return repr({"descr": dtype.str, "fortran_order": is_fortran, "shape": shape})


def _address(values: np.ndarray) -> int:
    return values.ctypes.data
