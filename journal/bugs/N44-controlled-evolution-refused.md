# N44. A controlled time evolution whose time was assigned later was refused, even if its terms commute

Found by a developer, while fixing or checking other bugs.

## How it showed

A Hadamard test on `qc.control(1)`, where `qc` holds `PauliEvolutionGate(H, t)` or is a `QAOAAnsatz`, was refused for "parameters with no value" after `assign_parameters`.

## Cause

qiskit assigns the values to the controlled gate's definition, and not to its base. Since W6's fix the definition is used only if the base is made of gates with exact formulas, and no evolution counted as one.

## Fix

An evolution counts if its terms commute and its synthesis is qiskit's own Lie or Suzuki product, which is then exact. Any other is still refused, since all that has the value is a Trotter step.

## Test

`test_a_controlled_evolution_gets_its_time_later_if_its_terms_commute` in `tests/test_circuit_objects.py`.

## Cost

None.

Checked independently of the code: controlled evolutions before and after QPY, inverted, reversed and renamed. That found [N163](N163-name-that-speaks-of-a-reversal.md).
