"""Harrow's planner beside the public ones: `bench/run planner`. See docs/planner.md."""
