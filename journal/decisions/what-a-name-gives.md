# What a name gives if its call had several jobs

A name means its owner's newest job. [K1](../bugs/9-K1-a-name-gave-only-the-restored-problems.md) showed that a call's second job, which restores a few problems, then stood in for all of them: 2 values of 7.

| option | outcome |
|---|---|
| The second job has no name. | The name gives the first job, whose lost problems raise `Inexact` and advise an `atol`. That is no wrong number, but it hides that the answer exists. |
| Whoever picks up the first job finds the second, and merges them. | The best for users of Python. But the places must be derived again, in the same way in every later release, and the command and HTTP would need their own merging. Not built. |
| The engine restores only the lost problems, within one job. | It cures the kind, but needs a plan for a part of a network and a result of two precisions. It is the design to take if batches get more such steps. |
| **The second job is a part, and the name is refused with the advice to repeat the call.** | It is what observables already did, and clients of format 9 understand it. |

A second job that gives the whole answer keeps the name, as when all problems are redone, or each gets its own exponent. So does the first if the later ones only confirm it, as for `einsum` of integers, or are jax's gradients.

**Marking a part.** A name cannot mark a job that has none. Giving it one had broken a client that names its jobs itself ([N837](../bugs/N837-an-interrupted-call-picked-up-as-a-job.md)), and would make the keys of format 9 conflict, since the name is in a key's fingerprint.
An option would be refused by nodes of format 9 during an upgrade. They ignore a header, so it is one.

**A part's id** still gives its own value, since the manual says so, and programs fetch all the jobs of a listing. No call hands out such an id. Every listing marks it, the command says so beside the value, and it has no `number`.

**One length.** The first try put an axis of size 1 on the last tensor. A complex norm of 5 × 5 sites then lost its real form, since that tensor no longer matched its conjugate. A tensor of its own keeps the form, and costs at most 3% in flops in four trials.
