#!python
"""The `harrow` command of a wheel: becomes the program that lies in the Python package."""

import importlib.util
import os
import signal
import sys

# Found without importing it, which would load numpy for nothing.
package = os.path.dirname(importlib.util.find_spec("harrow").origin)
program = os.path.join(package, "engine", "harrow")

# Python ignores these, and the program would inherit that.
signal.signal(signal.SIGPIPE, signal.SIG_DFL)
signal.signal(signal.SIGXFSZ, signal.SIG_DFL)
os.execv(program, [program, *sys.argv[1:]])
