# Start-up and links

## The problem

16,000 ranks must find each other in under 10 s, with 1,024 descriptors each and no file per rank, since a parallel file
system handles thousands of creations in one directory badly. The same `open` must also serve a restarted rank, and nothing
tells it which of the two it is. The two mistakes are not equally bad. A restart that takes itself for a launch waits in vain. A launch
that takes itself for a restart replaces live ranks one by one, and discards their copies.

## Gathering

Rank 0 publishes one file. Each rank connects, registers, gets an answer and hangs up. The alternatives were reasoned about, not built:

| Option | Why not |
|---|---|
| Ranks keep their connection to rank 0 until the launch | 16,000 descriptors |
| The roster in the file | About 0.6 MB read by every node, and a poll of the file system by every rank |
| A tree that ranks join in order of arrival, and pull from | No polling, but a parent cannot tell when it has all its children, and nobody ever dials the address that a rank announced |

So the roster is pushed down a tree of fan-out 16. A parent dials each child at its announced address, which turns a wrong
interface or a firewall into a start-up error with the rank's number, not a suspension later. "Ready" comes up and
"launched" goes down, because building view 0 takes time and early ranks would otherwise miss late ones' heartbeats.

Waiting ranks register again, about every `size` × 0.3 ms, so rank 0 answers some 3,000 times a second whatever the size. That one loop
carries the list of missing ranks, a failure, a restarted rank 0, and a lost "launched". An MPI communicator or a rendezvous
address replaces only the file, so there is one start-up protocol to test.

Addresses are not taken from the host name, which often resolves to loopback. [network-choice.md](network-choice.md) says how they are chosen,
[node-names.md](node-names.md) how machines are told apart, and [one-job.md](one-job.md) how a directory keeps to one job.

## Restart or launch

A lock file would say whether a job lives, but Lustre may be mounted without locks, and a lease in a file needs agreeing clocks. The job's
own ranks are asked instead. A signed answer proves life, a refusal proves death, and silence proves nothing.

The first rule was "every contact refuses". It fails in the very case that the store is for: a job that lost a node to a power cut
would block its directory for good. The rule now is "nobody answers, and over half refuse". It is safe because the meeting and the job
have separate files: a rank 0 that guesses wrongly harms nothing until all `size` ranks have registered anew, and it keeps
dialing the silent contacts meanwhile and withdraws if one answers.

A restart first dials its own predecessor. If that answers, the job was launched twice, and the newcomer fails. If it is silent, the
newcomer waits for the job to suspend it.

Refusals count as proof of death, so no live rank may ever give one. A process that has asked to join, or has yet to hear
"launched", therefore hangs up on its own name without answering, or leaves the connection in the kernel's backlog.

## Links

- **Both ends dial at once.** Letting the listener turn one dial down starves a pair of which only one end can dial. Instead both connections
  may open, each end sends on only one, and the higher rank says goodbye on its own. The same goodbye closes idle links. It ends with
  the end of the stream, which each side sends only after reading the other's goodbye, so order holds across connections.
- **Silent paths.** `TCP_USER_TIMEOUT` of 2 s has the kernel drop them, with no timer of ours on the data path. Dials are given up after
  500 ms, before TCP's first resend of a SYN, so a healed path is found in half a second however long the cut was.
- **Lost packets.** The first run on many machines lost packets under load, and TCP's 200 ms before a resend looked like a silent rank.
  The floor is now 50 ms where the kernel allows (6.15 on), and thin streams do not back off.
- **Strangers.** The hello is signed too. It could be replayed, so it opens nothing, but it lets a crowded listener drop
  strangers without dropping ranks. Dropping simply the oldest would have 16,000 ranks evict each other.

## Wrong guesses

- We took `TCP_USER_TIMEOUT` to be enough after a partition. It drops a connection only at the end that has something to send. The other end keeps it,
  and loses one message to it after the heal, which cost a 400 ms retry for each such link on a route. Now a link is closed with a goodbye when its peer is resumed or dials afresh, and
  new messages wait for the next connection. The slowest call around the heal fell from 415 and 545 ms to 89 and 131 ms, on a busy machine
  (`holdfast chaos --nodes 16 --ranks-per-node 4 --nodes-per-domain 4 --links 30 --seconds 11 --fault partition:domain=1@1+6`, two runs each).
- Rank 0 stopped answering registrations once it had them all, and a rank that was dialing it left the roster unread for up to 2 s, at each level of the tree.
- A guest counted any byte that it sent as a sign of life from its gateway. A paused gateway's kernel takes bytes, so a busy guest never moved on.
- Keeping to three quarters of `ulimit -n` is not enough when the application takes more than the rest. Running out now lowers the ceiling for 10 s.
- With a rendezvous, only one rank of each host wrote the job's record, and a restart elsewhere waited for a launch that was long past.
