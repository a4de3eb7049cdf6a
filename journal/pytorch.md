# PyTorch jobs

## The problem

A model that played a PyTorch user wrote 140 lines of glue. Its checkpoints had no fence, so a paused trainer of an earlier start could write into a step, and a broken step's keys stayed.
`put_array` refused bfloat16. Stock torchrun never resumed once its rendezvous host was lost, in 2 of 2 runs.

## Choices

| Question | Options | Why |
|---|---|---|
| Where a step lives | A key for each shard, as in the glue; **one part of a checkpoint for each trainer** | Parts have the fence, `keep`, `at_most` and the clean-up already |
| Where PyTorch's metadata lives | In rank 0's part; in a key beside the step; **in one more part** | It exists only after all shards are written. As the last part, it makes the step whole exactly when PyTorch says so |
| A field's name | The shard's name and offset; **its number** | A name has at most 255 bytes, and PyTorch's have no limit |
| bfloat16 | As 16-bit integers, as in the glue; **raw bytes with a label** | A get with another type is then refused. Fortran's `real16` is stored so already |
| Finding the back end | The entry point `torchrun.handlers`; **`python -m holdfast.torch`** | Only a wheel has entry points, and CMake installs none. It was not tried |

The rendezvous is under the launch's ID, as a job that resumed from a snapshot would otherwise find its own closed rendezvous.
The back end sets `TORCH_DISABLE_SHARE_RDZV_TCP_STORE=1`. Without it, agents keep the address of a server on the first round's first host.

## Wrong guesses

- I read the metadata in `read_metadata`. PyTorch catches every error there and fails on an assertion, so the cause was lost. The reader now reads it when it is made.
- I checked for a second save of the step only after a load that had succeeded. One with other shapes fails first, with a misleading error.

## Figures

Four trainers as guests of six ranks, over loopback, on a crowded machine. Seconds in three runs, beside PyTorch's own writer on tmpfs, which keeps one copy on one host.

| State | Save | On tmpfs | Load | On tmpfs |
|---|---|---|---|---|
| 32 tensors, 537 MB | 1.2 to 1.5 | 0.21 to 0.25 | 0.47 to 0.57 | 0.14 to 0.17 |
| 1,000 tensors, 66 MB | 1.3 to 1.5 | 1.3 to 1.5 | 2.6 to 2.9 | 0.9 to 1.2 |

Four trainers lost their first host, and three went on from the last step 37 s later, in one run. Of that, 20 s are the process group's timeout and 10 s torchrun's last call.

## A second reading

A model testing PyTorch jobs saved a model with AdamW under DDP and under FSDP on three trainers. Two trainers loaded each under both, and as bfloat16, and got what PyTorch's own reader gave.
Subgroups worked. So did a run in which three storing ranks were killed, and a trainer was paused until after the next start: it woke to `Conflict`, and no step was mixed. It found:

| Fault | Fix |
|---|---|
| A trainer with nothing to write failed every save. PyTorch gives a replicated tensor to one trainer only | Its part has an empty field |
| [`at_most=loss.isnan() and step` discarded every step](bugs/4500-false-tensor-discards-every-step.md) | One test for all three kinds of bool |
| [With cached plans, a save of different steps reported success](bugs/4501-cached-plans-hide-different-steps.md) | Each trainer's result tells its step |
| [A list of 8-bit floats of two kinds was stored as one kind](bugs/4502-tensors-change-silently.md), and a get into a parameter went unseen by autograd | Labels are compared, and the tensor's version rises |
| A list of tensors that were bfloat16 or needed gradients raised PyTorch's error | Tensors are converted at any depth |
| The repeat of a failed save waited for all of `retry_for`, and then advised another repeat | It is refused at once. That is done before the plans are made, as a later failure would leave PyTorch's cache of plans out of step |

A trainer sometimes ended with SIGABRT and "terminate called without an active exception". A device mesh keeps gloo's threads alive after `destroy_process_group`.
With those threads at idle priority, 7 of 18 processes aborted so in a program that saved to files and never imported Holdfast. At normal priority none of 48 did.
The likely cause is a thread that frees a tensor while Python ends. The output of the one abort in a case was lost, so the two are only presumed alike. The cases' trainers now end by `os._exit` after their last check.
