# After a warning SIGTERM, calls fail with `EINTR` in threads that block every signal

Rank: 2. Status: fixed. Tests: `cases.launching.warning_interrupts_threads_that_block_it`.

**Found by** a model testing the fix of [bug 3840](3840-handlers-that-end-their-ranks-leave-no-save.md), which caused it. No release has it.

**How it showed.** `epoll_wait`, `sigwaitinfo` and a `recv` with a time-out failed, and a program that 3d83c52e runs to its end gave up.

**Cause.** A tracer must stop a thread before it can follow its calls, and Linux does not repeat these calls after a stop.

**Fix.** The tracer changes that result to the code by which the kernel repeats a call, unless a handler is to run. The call's time-out starts again.

**Limits.** This needs the processor's registers, and is written for x86-64 alone. A blocked `write` that has sent some bytes should return a short count, as after a suspension, which was not run. The manual says both.
