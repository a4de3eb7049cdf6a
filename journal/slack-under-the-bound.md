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
