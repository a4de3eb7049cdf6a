# `at_most=False` discarded every step

Rank: 1. Status: fixed. Tests: `users.checkpoints`.

**Found by** a model testing checkpoints with bad input, before `at_most` was released.

**How it showed.** `resume_alone(at_most=True)` left only step 1. So `at_most=is_bad and step` would discard all steps above 0 whenever nothing was bad.

**Cause.** Python and NumPy take a bool for an integer.

**Fix.** A bool is `InvalidArgument` there, as a logical is in Fortran.
