# What a result claims

## The problem

The client inferred from `bounded` that a count was exact, and that small entries had digits. Both became false when proofs for networks with signs got the same word ([9-K2](../bugs/9-K2-bounded-had-three-meanings.md)).

## The options

| option | outcome |
|---|---|
| More words for `assurance` | Not built. Programs compare that word, and the client of format 9 ranks it in a fixed list. |
| Three fields, whose defaults claim nothing | Chosen. A node of format 9 that drops them loses a claim, and never makes one. |
| An error for each entry, where nothing cancels | Not built. It would change the error of every `result[i]`, and only the logarithm needs it. |

## How the engine knows that a count is exact

| option | outcome |
|---|---|
| The processor's flag for an inexact operation | Every step also sums squares for its estimate, which sets the flag. |
| All leaves of the plan are whole | A split, or a bond weight's power of two, makes halves of whole entries. Counts that format 9 gave would raise. |
| All leaves as given are whole, and each split keeps the terms | Chosen. A diagonal gauge changes no term. A partial sum times any term of the rest is a whole number below 2^53, so that sum fits a double. |

A split keeps the terms if each row is a multiple of one row that was kept. The client had to guess which tensors might be split; the engine knows.

An exact count keeps its bound as its estimate while that is below a quarter of a unit, as in format 9. Setting it to 0 always would be simpler, but would change what every small count prints.
A lone product reads its tensors for this only above that limit, since reading them can take as long as the product. So a small lone count says `exact: false`, which means "not proved".

The verdict on each problem of a batch makes no such claim. It knows a problem's size only as a rounded logarithm, which could put 2^53 + 2 below the limit.
