# After a lost chassis restarted in one of the others, a planned store was `Full` for good

Rank: 2. Status: fixed. Tests: `cases.coding.restart_in_other_chassis_makes_planned_store_full`, `kademlia.Codes.NeverHaveLargerFragmentsOnMoreNodes`, `kademlia.Codes.DoWithoutKeepersThatWouldOnlyAddParity`.

**Found by** a model testing restarts on real processes, at f119590d.

**Cause.** A code took every eligible keeper. More keepers in the largest domain add only parity, so 3+5 on eight became 3+9 on twelve. That costs as much as four copies, so blocks went to whole copies, half of them on the small chassis.

**Fix.** Where all keepers give no code, or one domain has most of them, `choose_code` leaves out those that add no data row.
