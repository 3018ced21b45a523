"""Tests from outside: through the Python client, the command line and HTTP."""

import os

# Before numpy is imported. The tests run many small references at once, and BLAS's own threads
# would only spin in the nodes' way.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
