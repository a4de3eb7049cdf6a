# A last copy is given up only on proof

Supersedes "What proves a death" in [one-way-out.md](one-way-out.md), as far as several machines go, and in
[restarts-in-numbers.md](restarts-in-numbers.md) the rules for a rendezvous. Options in bold were built; the others were weighed on paper.

## The problem

The view had one word, "dead", for a rank whose port refuses connections. That is right for suspending it and refilling its place, which
can be undone. But a firewall refuses too, and the outside check saw `Lost` for keys that came back (F19 in [promises.md](promises.md)).
Reading every use of that word found that the false error was the least of it:

| Rested on a refusal | Harm |
|---|---|
| `Lost`, and `status`'s verdict | A program or an operator gives up a job that is whole |
| `recover --reset-lost` | Empties keys whose holders all run |
| A restart of a "dead" rank | Replaces the last holder. A launcher does this unasked |
| A forced join with a rendezvous | Trusted that a restart from the same IP had seen the old process end |

## What counts as proof

| Option | Verdict |
|---|---|
| Only a restart or the user's word | Sound, but a job on one machine would never say `Lost` by itself, though its kernel knows |
| A fourth standing | Every reader of "dead" wants both kinds, except those above |
| The watcher adds its kernel's word to its accusation | Costs no view, but a watcher is in another domain by design, so it helps only on one machine |
| A rank of the same machine reports every exit | A second view for each death, which nearly always nothing waits for |
| **It reports an exit only when a range has no other holder up, or the job is closing** | No cost in an ordinary failure. `Lost` comes one view later |

The proof is a flag beside the standing, `is_gone`. It also replaced the search that `close` made through the remembered changes for ranks that the user
had declared dead, which forgot them after 512 views. A restart brings its own kernel's word, so one on the old host never waits.

Real processes, each node in a network namespace of its own, one run each:

| Case | Result |
|---|---|
| All three holders are behind a rejecting firewall | `Unavailable`. A reset changes nothing and names them, restarts on a spare wait, and the value is back afterwards |
| They are killed, and another rank lives on each node | `Lost` after 27 ms |
| They are killed with their nodes | `Unavailable` until `recover --dead`, then `Lost` |
| One rank of two on a node is killed, and the other eleven close | 0.07 s. By the old rule it took 30 s |

The price is one more step when whole nodes took every copy: the user names them. `status` lists which.

## Why `close` still waits for a whole node

With no rank left on a machine, all that comes from it is a reset, which a firewall sends as well. An end of stream would be its kernel's own word, but a killed
process with unread input sends a reset instead, and live ranks close links too. So those 30 s stay, unless the user or the launcher names the node.

## The checker can fail

The search had firewalls only during `close`, where nothing reads. Three in ten of the storm's partitions now reject. Each old rule was put back in turn, on seeds 1 to 1,500:

| Put back | Seeds that fail |
|---|---|
| Nothing | 0 |
| A refusal makes a range lost | 27 |
| A restart replaces a refusing last holder | 1 |

The second is rare in the search, so `View.OnlyRangesWhoseHoldersAreAllGone…` scripts it.

## `recover` without a record

`recover` had stopped asking about ranks that its view lists as dead. That view may be old, and the rank restarted since. With a shared directory the record of
restarts says so. With a rendezvous nothing does, and such a rank was shut out; a test had been given a record to hide that. The two cases look the same to the survivors, so without a record
the user names the dead again. The command lists them.

## Two ranks and a rendezvous

There, a restart on another host waits for `recover`. We asked whether that refusal is only a way round the fault, and kept it. Each seat of two sees the
same thing behind a firewall as after a death, and with no shared directory nothing else can tell them apart. We ran the whole path that the error asks for: cut, `recover`, restart on a
spare, new writes, and then the death of that half. The old half's `recover` demands `--accept-old-values`, and its gets end `Unavailable`. With a directory the restart needs no `recover`, and the old half
serves nothing either.

The job with a directory has since been given the same rule: [review.md](review.md#two-seats).

## Still weak

- At first the simulated user gave its word only once every range served. Seed 703627 needed the waiting restart for that, so a real job that has lost both
  a range and its floor also stands still until `recover`.
