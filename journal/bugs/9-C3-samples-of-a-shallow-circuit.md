# C3. A few samples of a shallow circuit take up to a gigabyte

Open. Found by an independent test of the clients at `37f04efe`. No answer is wrong.

## How it showed

Six samples of a GHZ circuit of 26 qubits took 513 MiB and 5 s, with `memory="64MiB"`. A cluster with disks of 400 MiB once refused six samples of 27 qubits.

## Cause

`sample` draws a circuit's last qubits from one result of up to 2^26 amplitudes, which comes whole into Python. That is right for a deep circuit, which costs as much for one amplitude as for all. It is done whatever the depth, the number of samples and the memory.

## Why it was left

No fix was tried. The size of that block has to follow from a plan's cost, since a smaller one would make deep circuits many times slower. It also decides which jobs a call with an `idempotency_key` asks for, so it must not depend on the cluster.

`test_a_few_samples_of_a_shallow_circuit_need_no_result_larger_than_the_memory` is expected to fail.
