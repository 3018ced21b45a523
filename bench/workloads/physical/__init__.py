"""Networks with the values that physicists submit, for `bench/run night --physical`.

`strips.py` and `circuits.py` build the networks, and `night.py` lists them. `bench.record_physical`
makes `cells/` with `simple_update.py`, and `values.json` with `transfer.py`, `state_vector.py` and
`free_fermions.py`.
"""
