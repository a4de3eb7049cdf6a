# A PyTorch save is fixed when its writer is made

## The problem

Six bugs (5550 to 5555) had two causes. The writer read its life, step and rank when it used them, on another thread and later. And it called the planner in an order of its own, for speed.

## Choices

| Question | Options | Chosen |
|---|---|---|
| A save that outlives a resume | Wait for it in `resume`; bind each put to a life by a new call; a new handle for each life | The handle. Waiting can deadlock with a collective that will never end, and the core already ends older handles |
| Trainers that give different steps | The step in the plan, as before; in a list that the coordinator empties, so that a cached plan has none; only in the results | The results. The list fails when a changed plan is cached but not passed on, as its step would turn up in a later save. The price is that the parts are stored before the refusal, so the next save gives them up |
| A plan that does not match the metadata | Trust the planner; compare in `finish` | Compare. PyTorch's cache goes out of step after any error between its two halves, and not only after ours |
| Reading | Into the target; into buffers of the reader | Buffers, eight at a time. A load makes one more copy. It cures one buffer, other types and wrapped tensors together |

## What it costs

Milliseconds, for one trainer on rank 0 of three, on an idle machine of 32 cores. The two builds took three turns.

| Load | f119590d | 2a586577 |
|---|---|---|
| Save 32 tensors of 8 MiB | 394, 400, 419 | 389, 444, 405 |
| Load them | 169, 150, 148 | 190, 195, 139 |
| Save 2,000 tiny tensors | 232, 252, 247 | 250, 255, 229 |
| Load them | 1,352, 1,454, 1,425 | 871, 923, 902 |

## The rendezvous

A review proposed that `shutdown` close nothing after a rendezvous error. But an agent that cannot start its workers, say on a full disk, would still close for all. So the rule is turned round: only the end of the training closes.
torchrun tells the handler no reason, and calls it in a `finally`, so the handler looks at the exception that is passing.

Rounds are repeated by a wrapper of the agent's private `_rendezvous`, since ranks are assigned after the handler has returned. It has been tried only with PyTorch 2.13.
