"""Makes a thread of one of our own nodes miscalculate, by changing its registers with ptrace."""

import ctypes
import os
import platform
import random

from .tracer import ALL_THREADS, INTERRUPT, SEIZE, ptrace

GET_VECTORS, SET_VECTORS, DETACH = 14, 15, 17
# The low halves of the first 16 vector registers, as words of x86-64's saved state.
STATE_WORDS, VECTOR_WORDS = 64, range(20, 52)
# Those of a tensor's entries. An address or a count, read as a double, is far smaller.
EXPONENTS = range(1023 - 300, 1023 + 500)
# Each changes a number by between 2^-12 and 2^-1 of itself.
BITS = range(40, 52)
IS_SUPPORTED = platform.machine() == "x86_64"


def flip_a_bit(thread: int, rng: random.Random) -> bool:
    """False if it has ended, or holds no number. It may never use the one that was changed."""
    if not IS_SUPPORTED or ptrace(SEIZE, thread, 0, 0):
        return False
    ptrace(INTERRUPT, thread, 0, 0)
    if not os.WIFSTOPPED(os.waitpid(thread, ALL_THREADS)[1]):
        return False
    state = (ctypes.c_uint64 * STATE_WORDS)()
    ptrace(GET_VECTORS, thread, 0, state)
    numbers = [word for word in VECTOR_WORDS if (state[word] >> 52 & 0x7FF) in EXPONENTS]
    if numbers:
        state[rng.choice(numbers)] ^= 1 << rng.choice(BITS)
        ptrace(SET_VECTORS, thread, 0, state)
    if ptrace(DETACH, thread, 0, 0):
        os.waitpid(thread, ALL_THREADS)  # It was killed, which its parent must hear of.
    return bool(numbers)
