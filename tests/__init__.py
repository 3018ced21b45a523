"""Tests from outside: through the Python client, the command line and HTTP."""
