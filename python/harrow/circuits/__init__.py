"""Reads circuits in every form, and makes the networks of their states."""
