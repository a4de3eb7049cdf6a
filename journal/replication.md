# Replication: one log a range, on all holders

## The problem

An acknowledged put must outlive two nodes or a chassis, and 5% of nodes dying at once must leave
every key usable. Majorities cannot do the second (see [placement](placement.md)), so every holder
takes every write and one survivor is enough. What was open was the shape of the write path, of
failover and of repair.

## A log, or independent keys

Per-key replication, with no order between keys, looked simpler: no log, and a block never holds up
a small write. It was dropped on paper because of one schedule. Write 2, a `put_if`, is decided on
top of pending write 1 of the same key. Write 1 is large and slow, the primary dies, and the new
primary has write 2 alone. It commits it, write 1's origin tries again, and write 1 happens after
a write that had already seen it. Avoiding that needs a queue for each key, and failover has to
agree on a set with holes. A log has neither problem.

The log's own fault is that a small write waits behind an 8 MB one. So a large value is **staged**:
sent to the followers on the bulk lane before its write is ordered. The log entry only names it.
That costs a large put one more round trip, which is nothing beside its transfer. It also means that
failover never resends a block to a follower that has it.

## Tail agreement without an atomic swap

The starting design had each holder swap its tail for the primary's in one step, since truncating
first loses writes. Here a follower keeps an entry whose generation equals the primary's at that
place, and truncates only at the first that differs, or beyond the primary's end once it has matched
everything before. A committed entry is on the primary too, so it always matches and is never
dropped. One message type then serves for normal writes, for agreement and for resending.

## Learners vote from the start

The starting design let a learner lag, and made it a voter when it had caught up. That needs the
primary to keep committed entries for it, a rule for the moment of the switch, and gives no reason
why a copy should ever finish under writes. Here a learner follows the log like a holder from its
first moment, while the table is copied beside it. The price is that a learner which fails stalls
the range as a holder would, for the seconds that a copy lasts; a range under repair has no more
followers than a healthy one, so the exposure is no higher than usual.

## The learner sends the manifest

If the primary sends keys and versions and the learner then fetches, an empty learner is sent every
key twice and its fetch names each again. For a ledger entry of 16 + 128 bytes, that arithmetic is
well over the budget of 1.1 times the bytes lost. Turned around, an empty learner's manifest is
empty, and one path serves both cases.

The first rule for merging a page with the log was "the higher version wins, and remember erased
keys". It is wrong when the learner is *ahead* of a new primary's table: the page tells it to drop
version 9, the log applies version 9 again while the page is in flight, and the drop then removes
the only copy. The rule now has no versions in it: a key that the log has written since the manifest
was made belongs to the log, and every other key to the page.

## `unavailable` only for a write that was never sent

Counting refusals ("every attempt was refused before ordering") breaks if a message is ever
doubled: one copy is ordered, the generation changes, the other is refused, and the origin reports
that the write did not happen. The origin knows from its view when a range has too few holders, and
does not send then. So `unavailable` means "never sent", and refusals carry no weight at all. Only
writes sent in the instant before the view arrived turn from `unavailable` into `unknown`.

## The origin settles by itself

A range keeps a result until its origin releases it. If `unknown` left that to the user's `settle`,
one ignored ticket would pin every later result of that origin. The origin therefore turns an
expired write into a settle with the same number and keeps the outcome locally. With a window of 256
calls for each origin and range, the records are bounded whatever the user does. The cost is that
a ticket is good only in the process that got it.
