"""Loads a running cluster, and writes down every request and reply: the history."""
