# A false tensor as `at_most` discarded every step

Rank: 1. Status: fixed. Tests: `cases.torch.array_calls_refuse_or_change_tensors`.

**Found by** a model testing PyTorch jobs, before any release had it.

**How it showed.** `resume(at_most=loss.isnan() and step)` with a sound loss gave `None`, and all steps were gone.

**Cause.** PyTorch's bool passes for the int 0. The guard knew only Python's and NumPy's.

**Fix.** One function knows all three, for `at_most` and for an index.
