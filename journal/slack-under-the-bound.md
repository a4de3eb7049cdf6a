# Slack under the 2 s

## The problem

Two runs of 1,024 ranks on 32 virtual machines each broke one promise: the slowest call took 2.01 and 2.06 s. The weakest machines lost a third of their time to their hosts, in gaps of some hundred milliseconds.
The kernel counts that as no wait for a processor, so it is not excused. The records do not say whether a rank or a guest made those calls. By reading, there were four holes.

| Hole | Before | Now |
|---|---|---|
| A gap that follows two quiet seconds finds the margin gone | It followed the worst lateness, which halves in each second | It also follows the delays that keep coming, which halve in 15 s |
| The latest end of a call | 1.8 s on a rank, 1.9 on a guest, 1.92 for a short wait, and 1.95 for a caller whose rank does not end it | 1.8 s, and 1.85 for that caller |
| A guest's margin | At most 0.2 s, by its own rule | The rank's rule, `Lateness::margin`: up to 0.8 s |
| The rank's lock is held by a thread that has no processor | The caller waited for as long | The caller of a single call leaves without it |

## The margin

A call ends so early that three of the worst delays, and 0.1 s more, still fit. One pause must not shorten calls for half a minute, so the lasting figure starts at 25 ms and at most doubles with each delay.
Four gaps of 0.3 s bring it to 0.3 s, and calls then end after 1 s.

A fixed deadline of 1.4 s was not built. It would take 0.2 s from every put on a quiet machine, and still not cover a gap of 0.5 s.

**Cost.** A process whose timers keep running over 33 ms late loses part of its writes' grace, and from 100 ms on part of its 1.6 s. So more of its slow calls fail, and more of those writes end `Unknown`.
The first gaps on a quiet machine have only the fixed 0.2 s. Short waits have only that too, as a timeout that ends early would surprise more.

## Leaving without the lock

[Bug 115](bugs/115-calls-late-on-a-crowded-core.md) has the measurements, and an earlier prototype. A single small call now keeps its waiter and its outcome in one allocation, and takes the lock only with a deadline.
If that passes, one atomic exchange decides between the caller and the outcome. The caller puts its waiter on a list for the next holder to remove, and wakes the background thread in case there is none.
The call itself goes on in the rank, and its outcome settles the ticket, as for a call that was given up for want of memory.

Followers now sleep on a futex. `condition_variable_any` has a lock of its own, which the waking thread holds just when the kernel is likeliest to preempt it.

Batches, queues, waits and values of 32 KiB or more still take the lock without a deadline. Their results would have to be made up outside it, each with its ticket.

## What a model testing noise found

On real processes, five threads of a rank and of two guests each added to a counter. Three of them at a time slept 2.2 s in a signal's handler, wherever they were. Every `Unknown` was settled, and every sum checked.

| | Calls | Over 2 s, less their own sleep | The longest, s | `Unknown` | Wrong sums |
|---|---|---|---|---|---|
| Before | 325,000 | 30 | 2.23 | 5 | 0 |
| Now | 327,000 | 0 | 1.87 | 29 | 0 |

Reading found three faults, which are fixed.

| Fault | Fix |
|---|---|
| A holder that polls can take the alarm's only event. If it then has no processor, the leader sleeps in epoll until a packet comes | The leader of a single call gives epoll its deadline |
| A deserted write that was given up again, for want of memory, lost its real outcome | Only the machine's outcome is kept |
| GCC 12's ThreadSanitizer does not know `pthread_mutex_clocklock`, and so missed the timed lock, and reported hundreds of races | It waits by the wall clock, and again if that has jumped ahead |

**The margin's cost,** for puts of 8 MiB that take 1.2 s on links of 100 Mbit/s, in one run. After one pause of 1 s, the first put failed, and no later one.
After four pauses of 0.25 s, 10 of a rank's 11 puts failed in the next 13 s, and 3 of a guest's first 8. Each repeat succeeded within 0.5 s.
The guest's ended `Unknown`, as it gives up before a gateway that was not paused.
