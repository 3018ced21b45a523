"""Injects faults from a seed, inside the failure model, and writes them down."""
