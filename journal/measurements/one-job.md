# One job against its targets

[The last section](#the-targets) sets the medians of these runs beside the targets. They were made at `49ec0a1`,
on 32 virtual cores of an AMD EPYC that ran nothing else, on a shared host. [bench/README.md](../../bench/README.md#the-figures) defines the figures.

These are all the runs, in the order made, each with `--seed S`. Every answer was right to 2e-14, every cap held, and there
was no recovery. The virtual cores waited 18 s for real ones over the first three runs, and at most 5 s over each later three.

| S | `bench/run ...` | seconds | of the limit | limit, GFlop/s | sent, GiB | running, s | predicted, s | planning, s | peak, MiB |
|---|---|---|---|---|---|---|---|---|---|
| 52101 | `strip` | 39.45 | 36.0% | 1,015 | 176.1 | 38.24 | 35.86 (-6%) | 0.82 | 56.2 |
| 52101 | `strip --nodes 31` | 40.94 | 34.8% | 1,011 | 175.9 | 39.75 | 36.44 (-8%) | 0.82 | 59.6 |
| 52101 | `strip --nodes 8 --threads 4 --memory 512MiB` | 35.79 | 38.8% | 1,039 | 149.4 | 34.75 | 35.99 (+4%) | 0.68 | 238.5 |
| 52101 | `strip --checkpoint-seconds 100000` | 37.43 | 37.5% | 1,027 | 176.1 | 36.28 | 33.37 (-8%) | 0.84 | 54.4 |
| 52101 | `deep` | 4.03 | 26.2% | 1,023 | 10.2 | 3.26 | 2.79 (-14%) | 0.49 | 30.8 |
| 52101 | `strip-3` | 38.77 | 37.4% | 978 | 144.1 | 37.50 | 37.55 (+0%) | 0.97 | 42.4 |
| 52102 | `strip --nodes 8 --threads 4 --memory 512MiB` | 34.83 | 38.6% | 1,072 | 149.7 | 33.76 | 33.16 (-2%) | 0.74 | 238.1 |
| 52102 | `strip --checkpoint-seconds 100000` | 38.15 | 36.9% | 1,025 | 175.8 | 37.02 | 33.54 (-9%) | 0.81 | 54.6 |
| 52102 | `strip` | 38.18 | 36.2% | 1,043 | 175.8 | 37.06 | 36.42 (-2%) | 0.81 | 56.4 |
| 52102 | `strip --nodes 31` | 40.17 | 35.8% | 1,002 | 175.6 | 39.05 | 40.72 (+4%) | 0.81 | 60.0 |
| 52102 | `deep` | 4.29 | 25.4% | 993 | 10.4 | 3.54 | 2.92 (-18%) | 0.50 | 28.2 |
| 52102 | `strip-mixed` | 21.82 | 59.7% | 1,057 | 44.1 | 20.11 | 17.95 (-11%) | 1.37 | 55.4 |
| 52103 | `strip --nodes 31` | 39.71 | 34.5% | 1,053 | 175.9 | 38.57 | 36.99 (-4%) | 0.80 | 59.6 |
| 52103 | `strip --checkpoint-seconds 100000` | 37.65 | 36.2% | 1,057 | 176.1 | 36.56 | 33.80 (-8%) | 0.78 | 54.1 |
| 52103 | `strip` | 38.60 | 34.9% | 1,072 | 176.1 | 37.46 | 33.83 (-10%) | 0.82 | 57.1 |
| 52103 | `strip --nodes 8 --threads 4 --memory 512MiB` | 35.29 | 38.0% | 1,075 | 149.4 | 34.27 | 36.16 (+6%) | 0.69 | 238.5 |
| 52103 | `deep` | 4.06 | 25.6% | 1,040 | 9.6 | 3.32 | 2.69 (-19%) | 0.47 | 31.1 |
| 52103 | `strip --nodes 12` | 73.17 | 19.6% | 1,007 | 172.9 | 72.01 | 51.91 (-28%) | 0.83 | 105.6 |

## The targets

At an older commit, `49ec0a1`, on 32 virtual cores of an AMD EPYC, running nothing else, on a shared host.
Medians of three seeds, with the least and the most in brackets, unless it says one run.

| `bench/run ...` | target | measured | |
|---|---|---|---|
| `strip` | 35% of the zgemm limit | 36.0% (34.9–36.2), in 38.6 s | met by the median; **one run of three missed it** |
| `strip-3`, `strip-mixed` | 25% | 37.4% and 59.7%, one run each | met |
| `deep` | 15%, with planning reported apart | 25.6% (25.4–26.2), in 4.06 s, of which planning took 0.49 | met |
| `fat` | 60%; bytes within 1.25 times those of COSMA's schedule | 74% (71–81) and 1.09 times, at `abd3862` ([every run](../decisions/distributed-multiply.md)) | met there; not repeated |
| `strip --nodes 12` | finishes within the cap | a peak of 105.6 MiB out of 128, in 73 s, one run | met |
| `strip --nodes 31` | within 10% of the time on 32 | 3.8% slower (2.9–5.2) | met |
| `strip --nodes 8 --threads 4 --memory 512MiB` | no slower than on 32 nodes of one thread | 8.8% less time (8.6–9.3) | met |
| `strip`, checkpoints every 5 s | at most 10% of its time | 2.5% slower than with none (0.1–5.4) | met |
| all 18 runs | predicted time within 25% | 17 of 18 within 19%; on 12 nodes the prediction was 28% too low | **missed once** |

Times are compared on the same seed. `strip-mixed` is flattered: the planner found an order of 10.6 TFlop, and the share
counts the best known 13.8. By the flops done it is 46%.
