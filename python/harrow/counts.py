"""Pickles of samples from formats 8 and 9 name this class."""

from .old_pickles import Stored

Counting = Stored
