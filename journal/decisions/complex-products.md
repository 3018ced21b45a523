# Three or four multiplications for a complex product

## The problem

Every kernel made a complex product from three real ones, which was 5 to 15% faster in cache ([kernels.md](kernels.md)).
That needs the sum and the difference of the operand's two parts. They are rounded, and in a Trotter circuit they are rounded
in the same way at every step. The errors then add up, and since the two are rounded differently, they mix the state with its
conjugate. An amplitude that is small because its terms cancel does not survive that.

The test is a quench: qubits on a grid start in |0>, and each step applies exp(-iJ ZZ) to every edge and exp(-ih X) to every qubit.
The table has the relative error of <0|U|0> against a state vector in long double. The last column is the same state vector in doubles.

| grid, steps, J, h | amplitude | three | **four** | numpy |
|---|---|---|---|---|
| 4 × 4, 78, 0.003, 0.0201 | 2e-6 | 2.8e-11 | 8.3e-13 | 4.9e-12 |
| 4 × 4, 78, 0.002, 0.02 | 8e-8 | 3.1e-10 | 5.9e-11 | 5.4e-10 |
| 4 × 4, 77, 0.001, 0.0202 | 3e-10 | 6.3e-7 | 1.6e-8 | 1.7e-8 |
| 4 × 5, 78, 0.002, 0.02 | 2e-9 | 3.7e-8 | 6.6e-10 | 1.4e-9 |

## The decision

Runs, in tiles and in panels, take four. Their sums are short, so three gained least there, and their operands are the gates that repeat.
(Later they got [a safe way to take three](three-in-passes.md) for dense operands.)

The product of two large blocks is different. Three make it about 1.2 times as fast as zgemm, and four no faster than zgemm. So it looks at the
numbers as it packs them, and takes three only where no part can be small by its nature. `src/tensor/simd/product.h` has the rule.

| rule for taking three | outcome |
|---|---|
| Always. | A matrix whose imaginary parts are 1e-9 of its real parts loses seven of their digits. |
| The absolute values in each row and column are within 43° of (1, ..., 1) (`93a5632`). | It has a complete proof, since two such vectors cannot be orthogonal. But it refuses numbers with heavy tails, and products of tensors have those: it fails half the rows of a sum of two Kronecker products. |
| **In each row and column the smaller parts add up to an eighth of the larger, and to more than any one number.** | It passes those, and refuses matrices that are nearly real, nearly imaginary, nearly diagonal or sparse. |

Looking at the numbers, and levelling them as they are packed, cost the large product 2 to 4% on one core of a busy Xeon (`tensor_matrix_product_perf`).
Sums of fewer than 48 terms always take four, and thin blocks lost up to 30%.

The last rule's proof has a gap. A row and a column could each be well mixed in places where the other is tiny, and both be nearly real where
they meet. A small part of that sum would then be right only relative to the sum's modulus, which is how Harrow states its errors anyway.
