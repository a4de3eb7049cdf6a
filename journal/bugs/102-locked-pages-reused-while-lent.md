# Under `mlockall`, a page could be used again while a socket still read it

Rank: 1. Status: fixed. Tests: `base.Value.LockedPagesThatWereLentAreNotWrittenAgain`.

It was a known limit, from reading ([fast-blocks.md](../fast-blocks.md)). A socket is lent a large value's pages. If no receipt comes, the value's pages are dropped with `MADV_DONTNEED`, so that later writes go to new ones.
The kernel refuses that for locked pages, and the refusal was ignored. Only a 32-bit checksum stood between the receiver and another value's bytes.

The test reproduces it with a pipe in place of the socket: on the old code it reads the next value's bytes. `BlockPool::replace_pages` now unlocks the pages, drops them and locks them again. If even that fails, the block is never handed out again.
Mapping fresh pages over the old was rejected: under `mlockall` each such hole would stay a mapping of its own, and a process has only 65,530.

A block's receiver now also checks all 64 bits of its hash (bug 109). The cost is three more system calls for a value that is written off while locked.
