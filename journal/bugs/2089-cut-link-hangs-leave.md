# With one link cut between two nodes, which all others reach, `leave` on one of them never returns

Rank: 2. Status: open. Tests: `cases.links.cut_link_hangs_leave`.

**Found by** a model testing bad links, at 1a94ae0c.

**How it showed.** The leaver keeps fragments of a range whose primary is at the other end of the cut. They share no range, so neither is suspended. No block needs the leaver. With --error it calls leave_after_error, as an exit with an error does, and that does not go after its 5 s either.
Promise: holdfast.h (a leaver hands its copies over; an error exit goes after 5 s), docs/recovery.md (other bad links are routed around).
--control cuts no link.

**Cause** (read): as in cut_link_hangs_drain. NeedPolls::tick in coding/need_polls.cpp uses only the direct link, and Closer::on_view and Closer::hurry_hand_over wait for its answer for ever.
