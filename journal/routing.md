# Routing

Figures come from the real routers on a simulated network, printed by
`kademlia_test --gtest_filter='*Router*:*Lookup*:Refill*'`. Jobs have 8 ranks a node.

## The problem

A rank may hold about 384 links, so at 16,000 ranks small requests must be forwarded. Each hop
costs a wake-up, so hops should be as few as the budget allows. No rank may forward much more than
the others, and a lost chassis must not set off a storm of lookups.

## Digits from the budget

Each hop but the last fixes one b-bit digit, and the last goes straight to the target. The router
takes the fewest hops whose links fit the budget less 40, and among those the b with the fewest
links. If nothing fits, b is 1. Links are counted in and out, on the busiest rank.

| Ranks | Budget 384: hops, links | Budget 128: hops, links | Budget 8 (b = 1): mean hops, links |
|---|---|---|---|
| 64 | 1, 63 | 1, 63 | 3.2, 6 |
| 256 | 1, 255 | 2, 30 | 4.0, 8 |
| 1,000 | 2, 67 | 2, 67 | 5.0, 13 |
| 4,008 | 2, 133 | 3, 52 | 6.0, 16 |
| 16,000 | 2, 251 | 4, 55 | 6.9, 19 |
| 100,000 | 3, 162 | 4, 76 | 8.2, 22 |

With b = 1 the mean is half of log2(ranks), as the textbook has it. A budget under about
40 + log2(ranks) cannot be kept: it only selects b = 1.

A rank's preferred contact in a block is the one at its own position there. At 16,000 ranks that is
exactly symmetric, and over 98% at the other sizes with the default budget. With all pairs of 1,000
ranks talking, the busiest handles 1.07 times the mean (1.21 with b = 1). `next_hop` takes about
12 ns, and a table is 2.3 KB and takes 6 µs to seed (one run on a busy VM).

## Spares

A bucket has 4 contacts. The obvious spares are the ranks next to the preferred one. But then all
who lose a contact move to the same spare, which doubles its links.

| Spares | Most links after a chassis is lost | Messages to refill: a chassis | 5% of nodes |
|---|---|---|---|
| Next to the preferred contact | 491, over the budget | 0 | 48,540 |
| From a place that each rank scatters (kept) | 269 | 856 | 28,430 |

## When to refill

| Refill by FIND_NODE | Messages in the first 3 s: a chassis | 5% of nodes |
|---|---|---|
| At every lost contact | 3,844,248 | 5,186,483 |
| When a bucket has no spare left (kept) | 856 | 28,430 |

Refills start at scattered times within a second, and a rank runs one at a time. One that met
silence is tried again with back-off; one that heard from everybody is not, since there was nobody
more to find. The preferred contact is never evicted, so the launch links return with the ranks. A
lookup among 1,000 ranks takes 19 to 28 messages, and returns the true 8 closest: with all up, with
a chassis silent and not yet suspended, and with over 40% of nodes gone.

## Retries

A retry takes another first hop. Any other contact is not enough, because contacts are symmetric:
a detour's next hop is often the sender, who then uses the broken link after all. So the router
follows each candidate's route and drops those that pass the sender or the lost hop. Without that
check, the test of all pairs fails. Among the rest it prefers other nodes and domains. One-hop jobs
detour too.

## Ranks may disagree

Every hop lengthens the prefix shared with the target, so routes cannot loop whatever each rank
believes about who is up. At first, spreading a view passed on a digit number, which assumed that
all ranks have the same link budget. It now passes a count of bits, and the property tests mix
budgets.

## The view keeps every address

The design has ranks forget the address list after start-up. We keep it: 32 bytes a rank, 512 KB at
16,000 ranks. What is scarce is connections, not addresses. Any rank can be named a holder or a
council member at any time, and large values go direct. Looking up an address first would add
round trips to failover, when lookups are least reliable. With the list, FIND_NODE answers carry
only rank numbers, and a bucket with no contact up falls back on a direct link to the target.

Buckets are still seeded once and refilled only by lookups and returning ranks. There is one
exception to routing by them: a view that is being spread goes to any rank of a block whose contacts
are all down, because that very view emptied the bucket and no refill has run yet.
