# F6. symmray's arrays were refused obscurely, and the obvious way round was wrong

The message was "too many values to unpack". A user then called `to_dense()`, which drops the signs between fermionic tensors: a t-V energy of −0.758 became −0.040, with no alarm.
The cure is to take the arrays (`python/harrow/symmetry/`). Where only a plain array will do, the refusal now warns against `to_dense()`.

## Where the signs go

A sweep over a drawing gives a set of pairs of legs, each worth (−1)^pq. Most pairs lie on one tensor. For the rest:

| option | outcome |
|---|---|
| A ±1 matrix for each pair | The prototype's way. It misled the planner: width 38 became 46. It remains for a tensor that would gain more than two axes. |
| Plan without signs, and attach them along that order | Not built. A client installed by pip has no planner, and a given path loses the cluster's own search. |
| Merge each ket with its bra | Not built. It rounds on the client, where no check sees it, and a site then has D^8 entries. |
| **The tensor at the crossing gains the other leg as an axis** | Chosen. A norm keeps its number of tensors, and its merged sites have the bosonic graph. |

With `environments=True` the user's tensors stay as they are, and the signs are separate tensors on the same legs. Summing the further axes away on the client was the first idea.
But a job that is picked up by its id has no record of them, and would have given wrong signs in silence.

Plans for Z2 norms on 256 nodes of 256 GB, with `symmetry=False` and 2 s of search:

| network | bosons: width, flops | fermions |
|---|---|---|
| 18 × 56, D=2, real | 38, 2.16e16 | 38, 2.16e16 |
| cylinder 7 × 40, D=4, real | 38, 2.56e15 | 38, 2.63e15 |
| 18 × 56, D=2, complex | 38, 2.16e16, in the real form | 38, 5.53e16, **not in the real form** |
| 8 × 16, D=2, no tags | 18, 4.4e10 | 17, 4.4e10. It was 27 and 3.6e11 before kets were paired with bras by their largest entries. |
| cylinder 7 × 16, D=2, no tags | 17 | **24**, with 289 loose matrices |

Converting 2,016 tensors takes 0.5 s.

## Left to do

- **The real form is hidden,** since a crossed bond is on three tensors. A merged fermionic site is real after a phase of 45° on its odd double bonds, so `network/norms/` would need to know parities.
- **Without tags** the drawing is by breadth-first layers, which cross on a cylinder. Closing them as rings, from the best order of the first, took that of 7 × 16 from width 24 and 9.7e9 flops to 21 and 1.1e9. With tags it has 18 and 5.5e8. A planar embedding should mend the rest.
- Distant fermionic pairs share no anchor, because the string depends on the partner.
