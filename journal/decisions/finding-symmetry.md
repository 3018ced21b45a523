# Finding a symmetry from exact zeros

**The problem.** Users hand over plain arrays, with basis states in any order. The group must be found in well under a second for 4,000 tensors, on a node with 10 MiB for planning,
and a network without one must pay nothing.

The unknowns are each value's charge on each tensor, and each tensor's total. Each nonzero entry is one integer equation.

| option | outcome |
|---|---|
| Reduce each pattern of zeros once, then take a sparse Smith form of all rows | The prototype's way: 0.3 to 1.7 s in Python. Not ported. Shuffled bases give every tensor its own pattern, and by an estimate its rows take 5 to 10 MB. |
| **Eliminate each equation as it arrives, breadth first** (`network/symmetry/relations.h`) | Chosen. It keeps one short definition for each unknown, and no rows. U(1) and Z_n come out of the same Euclid steps. |
| One random combination of all generators as the charge | Not built. It holds only one cyclic factor, and takes in every local symmetry. |

- **Sparse networks have many generators,** most of which act on a few tensors. The twelve widest are weighed on a sample, and up to four are taken greedily.
  On small random networks it often takes four where one was planted. They are real, and harmless.
- **Soundness does not rest on the solver.** The chosen charges are checked against every entry, and a stored plan's are checked again step by step.
- **A dense network** is dismissed after reading 32 tensors.
- **Time.** Finding the group and the mirror of 4,000 tensors took about 0.05 s in a profile, without its allocations. All of planning takes 0.2 to 0.6 s for the 22 symmetric jobs of the night, on a shared machine.
- **A wrong guess:** a test expected Z2 after flipping one spin of a ket. The charges then allow no entry, since the value is exactly zero, and the job runs dense. It could return zero at once.

**Left to do.** The 12 generators are a basis that elimination happened to leave, and a better one could be a combination of them. A network that is symmetric in under half of its tensors gains nothing.
Each value that no entry uses is a generator too. In a network of two tensors, 43 of those crowded the real one out of the twelve, and the job ran dense. Dropping such values first would mend that, and save work.
