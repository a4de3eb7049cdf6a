# A list of two kinds of 8-bit floats was stored as one kind

Rank: 1. Status: fixed. Tests: `cases.torch.array_calls_refuse_or_change_tensors`.

**Found by** a model testing PyTorch jobs, before any release had it.

**How it showed.** A list of `float8_e5m2` and `float8_e4m3fn` rows, as a get without a `dtype` gives them, took the last label. Also, a backward pass used the values that a get had since put into a parameter.

**Cause.** NumPy takes types that differ only in their label for equal. Autograd does not see a write through NumPy.

**Fix.** The labels are compared, and a get raises the version of its `out`.
