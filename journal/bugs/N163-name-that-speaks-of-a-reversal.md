# N163. A controlled evolution named "time_reversed" became a Trotter step

Found by a developer, while fixing or checking other bugs.

## How it showed

Its amplitudes were off by 0.5. So were those of one that had been through `reverse_ops` twice.

## Cause

`reverse_ops` changes a controlled gate's definition but not its base, and adds "_reverse" to its name. Any gate with that in its name was read from its definition.

## Fix

The base is used whatever the name says, if its synthesis is the gate's definition.

## Test

`test_a_controlled_evolution_stays_exact_though_its_name_speaks_of_a_reversal` in `tests/test_circuit_objects.py`.

## Cost

qiskit synthesises such a gate once more.
