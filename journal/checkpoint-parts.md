# Checkpoints that hold a real model

## The rules of safety

1. **Fields.** Whatever is killed, paused, repeated or restored, a whole step's part has all the fields of one put. A read of a field uses that put's table.
2. **A background put** stores the bytes that the model had when it started the put, in the life that it was in then. It stores its part, or its failure is
   reported once, by `wait`, the next put, `close` or [the exit code](bugs/1430-orderly-end-drops-background-put.md). Only a crash, an end after an error or a resume in a new life ends that duty, and a resume says which step was saved.
3. **Another number of parts.** A step has the number of parts of its life. No handle reads a step with another number until it has been told that number.
4. **Files.** A file that changes size or time while it is read is not saved. After `get_file` the path has its old contents or all the new ones.

`tests/recipes/checkpoint_parts_test.cpp` tests the first three with a fault, a death or a pause at each plain call. `tests/users/test_checkpoints.py` has the fourth,
with a write that fails half way, and a model that is killed in mid-save three times, each time resuming with one more part, while one node is lost and another paused.

## The problem

A model that tried Holdfast as a weather lab would found that a part was one unnamed array. VeloC's users protect many regions and save in the background,
SCR's users write files, and torch's checkpoints are loaded by another number of processes. None could be ported without glue.

## Fields are one array

| Option | For | Against |
|---|---|---|
| A key for each field, and a list of them (not built) | No copy. Slices are cut as for any array | Erasing a step, freeing a dead writer's keys, checking a step after a reset and repeating a put would each have to find the list first |
| A tally bit for each field (not built) | Fields could be put one by one | The record's format changes, and every part needs the same fields |
| **One array of bytes that ends in a table** | The writer, the record and the rules on room stay as they are, so old snapshots open and rule 1 follows from that of arrays | Memory for a copy. A slice of a field moves all bytes from its first element to its last |

Adds copy, and do not borrow. A background put needs the copy anyway, and Fortran may free a section's temporary as soon as `add` returns.
The table comes last, so the buffer grows by `mremap` and each byte is copied once. An add that fails spoils its set, so a program that checks only the put never saves a part that lacks a field.

At first each `get_field` read the table again. Reading all of 1,000 fields took 0.13 s, and of 8,000 5.6 s. A whole step's key is never written again,
so the handle now keeps the last table: 0.026 and 0.17 s (Python, one rank, one run each).

## Background puts

A task for each put, like those of batches, would lose the failure of a task that nobody waits for, and would not bound the copies. So the handle keeps a queue, of one step.

- The queue takes the handle's writer when the put starts. If it took it when the put ran, a part from before a resume would enter the new life.
- The model cannot repeat a put whose state it has left behind, so the queue repeats for 30 s. A failure takes along the puts behind it, or a dead job would cost 30 s for each.
- `close` waits before it begins to refuse calls. So the last snapshot has the last step.

I expected the start to cost a `memcpy`. For 40 MB it took 4 ms at times, as NumPy's copy did, and 100 to 165 ms at others, all of it processor time, probably as this
virtual machine's host had to back new pages. The process now keeps its last large buffer, under `MADV_FREE`. With that, 20 of 20 starts took 2 to 3 ms; before, 7 of 20 took over 25 ms.

## Another number of parts

Each save already recorded its own number, so only the check at open stood in the way. Dropping it alone would let a model that is started on 4 ranks by mistake read half of 8 parts and go on.
So the gets refuse until `parts_of` has been asked. A flag at open would do as well, but every such program needs the number anyway.
A dead writer's late part is freed by that part's next writer. If the model has shrunk there is none, so the parts that remain share out that work.

## What the calls cost

Medians of 3 runs of `bench/languages/costs.py`, with fewer calls than its default, in milliseconds. Six ranks shared 3 cores of a virtual machine that was busy building, and an earlier run, with the machine busier, gave small calls up to five times as long.
The part has a field of the given size and one of 4 bytes. A start is timed without its wait, and `get_file` includes an `fsync`.

| Call | 200 B: C++ / C / Fortran / Python | 40 MB: the same |
|---|---|---|
| checkpoint put | 1.7 / 1.8 / 1.9 / 1.9 | 46 / 40 / 40 / 51 |
| checkpoint get | 0.35 / 0.34 / 0.43 / 0.49 | 15 / 14 / 13 / 15 |
| start_put | 0.071 / 0.074 / 0.081 / 0.18 | 4.5 / 3.1 / 3.2 / 3 |
| start_put_fields | 0.076 / 0.082 / 0.082 / 0.22 | 3.1 / 2.9 / 2.8 / 3.1 |
| put_fields | 1.5 / 1.6 / 1.5 / 1.3 | 49 / 45 / 51 / 52 |
| get_field | 0.45 / 0.56 / 0.49 / 0.35 | 16 / 14 / 13 / 14 |
| get_file | 8.1 / 8.2 / 8.4 / 8.6 | 55 / 55 / 55 / 99 |
| small field | 0.51 / 0.34 / 0.37 / 0.46 | 0.63 / 0.73 / 0.77 / 0.82 |
| field_names | 0.14 / 0.12 / 0.17 / 0.23 | 0.13 / 0.13 / 0.12 / 0.14 |
| parts_of | 0.11 / 0.11 / 0.12 / 0.12 | 0.13 / 0.11 / 0.11 / 0.26 |
| put_file | 1.7 / 1.6 / 1.7 / 1.6 | 55 / 56 / 48 / 63 |
