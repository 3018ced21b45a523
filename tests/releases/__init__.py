"""Stopped clusters of earlier releases, which every later one must open."""
