# T3. The sanitizers, the fuzzers and the mutants had not been run on this code

Found by the review of `6b9627d`, independently of the code.

**Mostly still so.** The planner's fuzzer has run, for 605 s and about 10,600 inputs, with no finding on the fixed code. clang 19 had not compiled `tensor/simd/simd.cc` with sanitizers after eight minutes,
so that file was built without them. The other fuzzers, the thread and address sanitizers and `make mutants` have not been run. The soak's six failed seeds were [only partly replayed](promises-checked-again.md).
