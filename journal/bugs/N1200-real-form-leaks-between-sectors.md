# N1200. A real form seeded sectors that should be empty

Found while trying every shortcut on long networks, after [A11](A11-mirror-let-rounding-grow.md). The manual had admitted it as a limit.

The state was a complex PEPS of 7 × 100 sites whose kets conserve a parity by themselves, as a toric code's do. Its boundary chose the odd sector, which grows more slowly than the even one.

| size of the forbidden entries | error as given | in the real form |
|---|---|---|
| 0 | 1e-14 | 3e9, `Inexact` |
| 1e-16 | 2e-14 | 3e8, `Inexact` |
| 1e-8 | 1e-14 | 7e-3, `Inexact` |
| 1e-4 | 3e-14 | 9e-12, `Inexact` |
| 1e-3 | 1e-14 | 7e-13 |
| 1e-2 | 3e-14 | 3e-14 |

## Cause

The real basis adds a site's entry to those in which one bond has exchanged its ket's and its bra's values. Here that partner is a zero. After rounding it is 1e-16, which joins the two sectors at every site.

## Fix

`mixes_unlike_entries` draws 64 entries of each site, and compares the size of their terms with their partners'. If four sites have six entries with a ratio above 1e4, the network stays as given.
Sizes are compared, and no symmetry is sought, since the table's second row has none. Weights on the bonds cancel in the ratio.

A job that is then refused, but seems to fit in its real form, gets the mirror with the trivial group (`find_mirror_alone`). That stores one of each entry and its conjugate, and adds no entries together.
For 11 × 30 sites, whose complex tensors take 256 MiB:

| memory of the node | plan | predicted time |
|---|---|---|
| 307 MiB | as given | 23 s |
| 217 to 256 MiB | the mirror | 14 to 16 s |
| 192 MiB | the real form | 8 s |

On 12 × 30 sites the mirror fits in 768 MiB, the least that we tried. On 10 × 30 its tables and padding take all that it saves on a node of a cluster.
Nor is there a mirror for environments, for operators that are not Hermitian, or beside nodes of format 7.

A job that is still refused gets the real form, and is always checked. **That job can still raise `Inexact` where complex doubles on more memory would be right.**

For the real forms that format 7 planned, see [N1430](N1430-what-older-nodes-add-up.md).

## Test

`test_no_real_form_seeds_a_sector_that_outgrows_the_right_one` and `test_a_job_that_fits_only_in_a_leaky_real_form_gets_it_with_a_check`.
`test_a_faint_sector_that_does_not_fit_as_given_gets_the_mirror` and `test_a_large_one_gets_it_in_the_memory_of_its_real_form`.
`test_a_faint_sector_is_answered_in_the_memory_of_its_real_form` shows what is left, and is expected to fail.
Since [rows run in parts](../decisions/rows-in-parts.md), its 9 × 60 sites fit as given in 22 MiB, and are right. From 16.5 to 20 MiB they still get the real form and raise, so the tests give 18 MiB in place of 23.

## Cost

The rule cannot tell which sector grows faster, so it also takes the real form from harmless states: those in the leading sector, nearly symmetric U(1) states, and Z2 states with operators on four or more sites.
On 7 × 100 sites with bonds of 2, those took 0.6 to 1.2 s in place of 0.3 to 0.6, on a busy machine. They need twice the memory, or slices.
Slices are tried before the mirror, and took 900 times the flops in one plan of 10 × 30 sites.

## Not built

- Slices cannot help a long strip: each row needs one more sliced index.
- Refusing the rest at once would refuse the harmless states too, which get a right answer.
- Refusing the real form for any one unlike pair would be a proof, but random tensors with thousands of sites have such pairs, and take no harm.
- A fallback plan, as rounded splits have, would not help unchecked jobs, and would double the planning of every norm.

States whose sites carry the charge showed no leak at all, on up to 300 rows. There the sector with equal charges on ket and bra is the wanted one, and it bounds the others.
