"""`recover --reset-lost` erases a block that has survived, and that a get has just returned.

Too many keepers die while a primary is rewriting one block, which it has whole in its memory. So the
range's blocks are counted as lost. The rewrite then ends, and that block has its fragments again. A reset
that is run before the next count erases it all the same.

Promise: docs/recovery.md (`--reset-lost` empties only the keys that are lost; "keys that survived
are kept").
--control waits 5 s between the get and the reset.
Needs root, ip, tc, nsenter, libxxhash and 2 GB.
"""

# Needs: root.

import time

from lab import CONTROL, run, say
from place import until
from rewriting import is_rewritten, kill_keepers_in_rewrite, read, stock  # noqa: F401


def scenario(job):
    reader, dead = kill_keepers_in_rewrite(job)
    time.sleep(0.3)
    say(job.tool("recover", "--dead", *dead))
    say("a get gives", reader(read))
    assert not is_rewritten(job, dead), "the rewrite ended too soon"
    until(lambda: is_rewritten(job, dead) and reader(read) == b"LLLL", "the rewrite's end", 20)
    say("the block has been rewritten, and a get gives it")
    time.sleep(5 if CONTROL else 0)
    say(job.tool("recover", "--reset-lost"))
    say("a get gives", got := reader(read))
    assert got in (b"LLLL", "not found"), got
    return got != b"LLLL" and "a block that could be read before the reset is gone after it"


if __name__ == "__main__":
    run(scenario)
