"""With retry_for, some of a busy rank's guests never store their block, while others store many.

140 guests on rank 0's own host each put 1 MiB, which together exceeds the rank's room for calls.
Nothing fails, and the link stays full. Over a quarter of them store nothing for over 30 s.
60 guests with 8 MiB each and a budget of 512 MiB show it too. By reading, so would thin ranks.

Breaks docs/api.md (the oldest go first, and with retry_for a burst takes as long as the network
needs; C15) and docs/guarantees.md (every key is writable within 30 s).
The cause was read, not shown. A guest's offer of its block lapses after 3.2 s without a pull
(BlockSender::tick), though the call still waits in Gateway::review_waiting. At its turn the fetch
fails, and the guest's next try joins the end of the line, where the same happens again.

--control has a budget whose room takes all the blocks. Needs root, ip, tc, g++ and NumPy.
"""

# Expected to fail: bug 5703.
# Needs: root.

from crowded_writers import starved_writers
from recorded import MiB, run

if __name__ == "__main__":
    run(lambda job: starved_writers(job, 140, MiB, as_guests=True, retry_for=60))
