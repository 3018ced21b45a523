"""Trials of Harrow's accuracy and of its alarms, against long double."""
