"""When a rank's guests put more blocks than it has room for, goodput collapses and puts starve.

120 guests on rank 0's own host each put 1 MiB. Nothing fails, and the processors are mostly idle.
The job soon stores a small part of what the link carries, and many puts fail for over 30 s.
By reading, thin ranks take the same path. No call has retry_for.

Breaks docs/api.md (the oldest go first, and a node transfers only what it can finish; C15, C17) and
docs/guarantees.md (every key is writable within 30 s).
The cause was read, not shown. Gateway::review_waiting gives room in order of arrival to any call
that is not yet past its deadline. Under a standing queue each thus gets it with almost no time left,
and fails. A repeat joins the end of that line, as only the rank behind it knows a repeat's age.

--control has a budget whose room takes all the blocks. Needs root, ip, tc, g++ and NumPy.
"""

# Expected to fail: bug 5704.
# Needs: root.

from crowded_writers import starved_writers
from recorded import MiB, run

if __name__ == "__main__":
    run(lambda job: starved_writers(job, 120, MiB, as_guests=True))
