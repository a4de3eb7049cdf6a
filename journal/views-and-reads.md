# A view that is as new as the reads

Recipes combine what they read with what a view says: who is down, and whether keys were lost to a reset. Reads are always current, but the view was
whatever the process held. A rank that wakes has an old one, and a guest keeps its copy for a second. Bugs 380 to 382 are all that.

| Option | Why not, or why |
|---|---|
| Decide only while one's own view says that one works | A woken rank's old view says just that |
| Guests fetch a view for each decision | It is large, the gateway's may be old too, and ranks gain nothing |
| Ask the council for each decision | All of a job's claims would go to a few ranks, and stop during an election |
| Store epochs in each recipe's records | A barrier's counters have no room, and each recipe needs its own rule |
| Hold every message back until its view has come | Plain calls would wait for views that they do not need |
| **Answers carry an epoch, and `Client::crew` waits for it** | One rule for all recipes, and a plain call waits for nothing |

A write carries its origin's epoch. A rank answers with the newest of its own and those of the writes that it was sent, so the reader learns of the writer's view even
if the primary has not got it yet. A later primary needs no such memory: the view that made it one is newer than any in which the old one took writes.

The rule orders views with what was read. It does not promise the very newest view: one that neither the reader, the primary nor any writer has yet is unknown to all three.

It costs an epoch in each request and each answer: 3 bytes in a young job. A recipe's call ends `Unavailable` if the view does not come in the time of a plain call.
