# The folders

The commits are "Give each job of the library a folder, and plain names" and "Let the protocol's parts
read their shared state, and not write it". Neither changes behaviour.

## The problem

Includes already pointed only downward, but three of the nine folders had become places to put things.
Just before the move `net/` had 74 files, `client/` 54 and `membership/` 53. `net/` alone held sockets,
start-up, the job's directory, guests and the running rank. A reader could not find a rule from a folder's
name, and the layer test could not tell a socket including start-up code from the reverse.

The names were a second obstacle. Each was a short English word that fitted once you knew the class, and
that nobody could guess from the field.

| Was | Is |
|---|---|
| `Vigils`, `Inquiries` | `NodeDeathCheck`, `Suspicions` |
| `Petitions`, `Comebacks` | `CouncilClient`, `Readmission` |
| `Spread`, `Steward` | `ViewBroadcast`, `CouncilUpkeep` |
| `Gathering`, `Attendance`, `Opening` | `BootstrapRoot`, `BootstrapMember`, `StartContext` |
| `Errands`, `Passes` | `BackgroundTasks`, `GuestWriteIds` |
| `Haste`, `Streak`, `Spinner` | `DeadlineMargin`, `CallBurst`, `BusyPoller` |
| `Station`, `Comeback`, desks (a later commit) | `Networking`, `ResumeRequest`, slots |

Older pages of this journal keep the old names and paths.

## Two folders that the first sketch lacked

The sketch had one `runtime/` above `peer/`, for all that makes system calls, with `bootstrap/` and `guest/`
above that. The includes do not fit it.

- **`rank/`.** The class that runs a rank starts the job, owns a `Peer` and serves guests. In `runtime/` it
  would include `bootstrap/` and `guest/`, which both need `runtime/`'s sockets: a cycle. In a folder of its
  own on top, it leaves `runtime/` knowing nothing of the protocol but `flow/` and the messages.
- **`directory/`.** The files in `HOLDFAST_DIR` outlast start-up. A running rank keeps the record current,
  guests search it, `recover` reads the restarts and `run` watches a start. So they are not `bootstrap/`'s.
  Nor can they go in `runtime/`, as a record is made from a view.

The sketch's `recipes/` was left out, as there is nothing to put in it yet.

Within `membership/`, `detector/` and `council/` have no order. Suspicions send their accusations through the
council's client, and a seat runs the detector's check for a killed node. The layer test treats the two as
peers, above `view/` and below `lifecycle/`.

## What the move exposed

`holdfast::core` had two classes named `Origin`: a rank's own calls, and the part of the job's record that
describes its launch. It also had two named `Patience`: the detector's timeouts, and the pace of a snapshot's
retries. That breaks the one-definition rule, and neither the compiler nor the linker says so while no file
includes both. Inline members of the same name, such as the implicit destructors, may then be merged. The
record's became `JobIdentity`, and the other two `DetectorTimeouts` and `Retrier`.

The renaming made a mistake of its own: parameters called `patience`, which are durations, became `retrier`.
It compiled and passed every test, and was found only by reading.

## Who may write the shared state

23 classes held a `Context&`, through which any of them could overwrite the view or the time.

| Option | Verdict |
|---|---|
| A separate reference to each field that a class uses | The most exact. But most parts use the view, the time, their own name and `send`, so the same four would be threaded through every constructor |
| `const Context&` for all, and a reference beside it for the one that writes | Chosen. Writing is what had to be limited, and each writer now shows in a constructor |

`Peer` owns the context and sets the time. `Membership` hands `ViewBroadcast` the view to write, and those that measure
round trips are handed `Congestion`. Sending, counting and drawing random numbers work through the const
reference, so the counters and the generator are `mutable`. The price is that a class's header does not say which
fields it reads. Replication's `Services` got the same treatment, with what copies share in `RepairShare`.
