# A rank without memory stands still

[refused-memory.md](refused-memory.md) gave each process a reserve, so that a step can finish. A thread of the program can take each slice of it as it
is given up. The rank then waited in mid-step, but stopped after 1.5 s if a caller wanted the lock. That lost keys ([bug 4](bugs/004-no-memory-loses-keys.md)).

## Options

| Option | Verdict |
|---|---|
| Never give up, and change nothing else | A program with one thread would hang in a call, holding the memory that the rank waits for |
| A reserve that cannot be taken | It needs a private heap, and objects cross into the C++ runtime |
| Stand still only between steps | One step can use up any reserve, as a slice may buy a single page |
| Run steps on a stack of their own, which another thread can take over | It would free every caller, but costs each call a switch, and the sanitizers would not follow |
| **Callers stop driving early, and a step that waits lends them the lock** | Chosen |

Only the last was built; the others were ruled out by reasoning.

## The design

It is in `runtime/loop_memory.cpp`.

1. With under a quarter of the reserve left, callers start no calls and take no steps. They wait outside the loop until their deadline. Closing and leaving still go ahead.
2. A step that finds no memory releases the lock while it sleeps, and marks the machine as stalled. Whoever gets the lock leaves the machine alone.
   Events that it took from epoll are made up for by polling every socket later.
3. Such a borrower ends the calls that are overdue. That must need no memory, so a queue allocates all that a call needs when it is submitted.
4. The wait ends only if the process does: at `shutdown`, or 30 s after an exit with an error, since a program that has failed frees nothing more. To the job that is a crash.

## Still weak

- A step that a caller began, and that alone uses up the last quarter, keeps that caller until there is memory. So does a step that waits within the table of pending calls,
  where the lock cannot be lent. Such a call is late, and nothing is lost.
