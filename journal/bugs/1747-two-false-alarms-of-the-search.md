# Two checks of the seed search objected to correct behaviour

Rank: 3, in the simulator only. Status: fixed. Tests: `sim.Search.TheLastStrikeWaits*`, `sim.LostUnderOverwrite.*`. The first replays its seed, so a change of timing may blunt it. That happened to the second seed, whose race is now scripted.

| Seed, 2×10^15 plus | Alarm | What happened | Fix |
|---|---|---|---|
| 10032186 | The council died of the loss of one domain | A node had lost packets in the storm, while the council had no majority. The council acted on those complaints 3 s later, just after the check that all ranks were back. The last strike then took a domain while that node, of another, was out | The strike waits for every rank again, as it does after a late drain |
| 10068433 | A get ended `Lost` with nothing lost | Four of a 4+3 block's nodes had been killed, so it was lost. The check looked only at the key's next value, which waited uncommitted in the primary's tail | The check also counts the fragments of the committed value, unless the job itself has dropped them |

A model that had not written these changes checked them. It found that the second, as first written, would have excused a stripe that was dropped before its overwrite was committed.
