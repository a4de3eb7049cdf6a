# With one link cut between two nodes, which all others reach, `holdfast drain` of one never ends

Rank: 2. Status: open. Tests: `cases.links.cut_link_hangs_drain`.

**Found by** a model testing bad links, at 1a94ae0c.

**How it showed.** The drained node keeps fragments of a range whose primary is at the other end of the cut. They share no range, so neither is suspended. No block needs the node, and `status` says SAFE, yet it never goes.
Promise: docs/command.md (a drain moves every copy off, and returns), docs/recovery.md (other bad links are routed around).
--control cuts no link.

**Cause** (read): NeedPolls::tick in coding/need_polls.cpp asks each primary whether it still needs the keeper only over the direct link, and takes no answer for KeeperNeed::kUnknown. Closer::on_view and Closer::hurry_hand_over wait for that answer for ever, and nobody complains of the link.
