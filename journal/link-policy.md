# The link policy

The commits are 60b1d53, 0e2852c and 358a46d.

## The problem

The simulator ran the protocol, but put a model of its own in place of the link layer: a message needed no
dial and waited in no link's queue. Yet dials and those queues are where storms happen
([scale.md](scale.md)). Their rules were in one class with the sockets and the reactor, so only
tests on real sockets could reach them, and no seed could replay a race between two dials.

## Where to cut

| Cut | Verdict |
|---|---|
| None: give the simulator's network its own dials and queues | A second copy of the rules. The search would test the copy |
| At the system calls, with simulated bytes | Covers the handshake and framing too. But every message would be encoded and every value would need its bytes, and large simulated jobs rely on hollow values |
| At a connection that carries whole messages | Chosen |

The first two were not built, so there are no figures for them.

`flow/link_policy` is a state machine like the rest of the protocol: it is told the time and events, and says
when it is next due. It decides when to dial, which of two crossed connections stays, how much may queue, which
links to close, and which to renew after a cut. It sees a network through `Transport` and `Stream`
(`flow/transport.h`). `runtime/links.cpp`, which drives it with TCP, fell from 254 lines to 62.

Two rules make it fit for replay and for callers that react to it:

- Links are in a hash map, so whatever peers can see of a walk over them, even the closing of connections in the
  destructor, goes in sorted order.
- A stream never reports from within a call to it, and the policy never reports a loss from within `send`. A full
  queue is reported by a timer that is due at once.

## The simulator's side

`sim/socket` takes the steps of a real connection: SYN, its answer from the kernel even if the process is paused,
the handshake's three messages, and later goodbye, FIN or reset. So a dial costs its round trips, and can be refused,
swallowed or crossed, and a connection can be left half open. The policy counts its rare paths, and the test suite
requires that its seeds reach 17 of them.

System calls, signatures and framing are still covered only by tests on real sockets.

## What it found at once

**A lost large answer.** A large value returns on a connection of its own, and the caller, told that it is on its
way, stops asking. If the sender's dial then failed, or it used a connection that only its own end still had, the
caller saw nothing and waited until its deadline. The wrong assumption was that a loss shows at both ends. Only the
sender knows, so the sender now remembers its large answers for one deadline, and on a lost link tells those callers to
ask again. That needs no new timer at the caller (`tests/sim/lost_answer_test.cpp`).

**A link that lost its turn to dial.** While most dials go unanswered, links wait in line for the dial budget. Each
new message for a waiting link tried to dial again, which put the link at the back of the line. So the busier a link
was, the longer it waited. Only a link's first waiting message now asks for a dial (`Policy.ABusyLinkKeepsItsTurnToDial`).
