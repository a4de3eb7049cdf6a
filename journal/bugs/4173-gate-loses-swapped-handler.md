# The gate for SIGTERM loses a handler that the program swaps out and back

Rank: 2. Status: fixed. Tests: `cases.processes.gate_loses_handler_that_is_put_back`.

**Found by** a model testing the fix of [bug 3842](3842-untraced-rank-ends-before-emergency-save.md), which caused it. No release has it.

**How it showed.** A program swapped its handler and put it back in a tight loop. In 20 s it was left with the wrong one 21 times. With a sleep of 50 µs between the two calls, it never was.

**Cause.** `sigaction` cannot compare and exchange. If the program swaps twice while the gate puts a wrong guess right, it saves that guess as its own handler.

**Fix.** The gate takes only a handler that has stayed for 16 glances, 50 µs apart. The race now needs a program that is still for that long, and then swaps twice within the gate's two system calls. No system call closes it altogether.
