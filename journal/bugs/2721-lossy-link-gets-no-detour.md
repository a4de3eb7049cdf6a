# A link that loses some of its packets is not routed around, and calls keep failing

Rank: 2. Status: open. Tests: `cases.links.lossy_link_gets_no_detour`.

**Found by** a model testing the detours round bad links.

**How it showed.** With 12% loss between a reader and a primary, 20 of 78, 20 of 42 and 22 of 63 gets of 120 KB failed between 15 and 45 s. `status` said SAFE. With all packets lost, 0 of 177 failed. At 1a94ae0c, 22 and 31 of 45 failed. Under a mixed load, puts of blocks failed too at 10 and 15% loss, and no call failed after the first seconds at 40%.

**Cause.** Read, not traced. `LinkChecks::on` clears a link, and its count of losses, on the answer to one probe of 12 KiB. That often passes where a value does not. Calls that time out start no check unless a connection breaks.
