# A node that loses the packets that it sends is not suspended for that

Rank: 3. Status: open. Tests: `cases.data.node_that_loses_what_it_sends_stays`.

A model that tried to break the fix of bug 110 had two nodes of 12 lose 30% of what they send. They stayed in, and repeated puts to their keys waited 4 to 8 s, in 2 of 2 runs.

**Cause, as read.** A rank counts only what it has to resend itself, less duplicates. Such a node's peers lose only acknowledgements, and it has no clean link of its own as a control. So nobody complains.

**Not tried.** The node could say in its heartbeats that all its links lose packets, and watchers whose own links are clean could then complain. It must not complain of itself, or a lossy network would suspend every node.
