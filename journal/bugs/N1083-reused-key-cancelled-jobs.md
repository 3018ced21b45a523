# N1083. A key reused for other terms cancelled the first call's jobs

Found when `expectations` was checked independently of the code. A second call with the same key picked up the jobs that the two calls had in common, and was refused at the first that differed.
It took that refusal to mean that its sweeps were too wide, and cancelled those jobs before it tried narrower ones.

Now a call with the user's own key cancels nothing, as was already so for a final refusal. The price: if its sweeps really are too wide, those already accepted run on unused.
The test is in `tests/test_observables.py`.
