# A storer evicted its own thin ranks in turn, for as long as the job ran

Rank: 2. Status: fixed. Tests: `cases.thin.thin_ranks_beyond_guest_places_stop_barriers`, `cases.thin.too_few_descriptors_go_unsaid`.

**Found by** a model testing thin ranks.

**How it showed.** With 23 thin ranks for each storer under `ulimit -n 128`, barriers failed in a healthy job. Under the usual 1,024 it takes 49.

**Cause.** `Gateway::free_a_place` counted thin ranks as guests and asked them to move, and `ThinWatch::advise` sent them back.

**Fix.** A storer keeps places for its node's thin ranks, up to half of its sockets, and moves none of them. Its links get the rest. `open` fails, naming `ulimit -n`, if the places cannot hold the storer's share after one mate has died. [The journal](../thin-ranks-as-full-ranks.md) has the options.

**Test.** The first case now demands that the job starts. The second fails at f119590d, where `open` says nothing.

**Cost.** With 120 thin ranks a node under `ulimit -n 1024`, a storer's ceiling falls from 576 links to 486, by arithmetic.
