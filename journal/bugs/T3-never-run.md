# T3. The sanitizers, the fuzzers and the mutants had not been run on this code

Found by the review of `6b9627d`, independently of the code.

## How it showed

Their last recorded runs were of earlier code. The soak's six failed seeds had not been replayed either.

## Cause

None of them is part of `make test`, and two had stopped working unseen ([N262](N262-fuzzers-did-not-compile.md)).

## Fix, and the runs

| what | commit | outcome |
|---|---|---|
| the address and undefined-behaviour sanitizers | `683cd58` | All 26 C++ suites and 115 tests on real clusters passed, with no report. |
| the thread sanitizer | `683cd58` | No report. All 26 suites and 127 tests passed. Three others ran into their limit of 180 s, at a load of several times the cores. |
| all eleven fuzzers, for 180 s each | about `9959b6e` | No finding. The planner's had run for 605 s before, also with none. |
| `make mutants` | about `9959b6e` | Three of four were caught, and the fourth after N262. The controls were clean. |

The replays of the soak's seeds are with [the other runs](../measurements/promises-checked-again.md).

## Cost

None.
