"""Networks that conserve a charge, as dense arrays whose forbidden entries are exactly zero.

A generic symmetric network has no closed form. So each shape has one fixed random instance, whose
value `bench/record_values.py` has computed, and a seed hides that instance behind gauges.
"""
