# A planner with one buffer saved and loaded the wrong tensors

Rank: 1. Status: fixed. Tests: `cases.torch.planner_with_one_buffer_gets_wrong_tensors`, `cases.torch.save_unlike_its_metadata_succeeds`.

**Found by** a model testing PyTorch jobs.

**How it showed.** All layers came back with the values of the last.

**Cause.** The writer resolved all items before it copied one, and the reader eight.

**Fix.** Each item is resolved, copied and committed before the next. The reader fetches ahead into buffers of its own, and refuses a target of another shape, which `copy_` would broadcast.
