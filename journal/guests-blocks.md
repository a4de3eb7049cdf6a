# A guest's large gets

## The problem

MPI ensembles are told to use guests. A guest's get of 8 MB took 2 to 3.7 times a rank's on one day, and 1.6 to 1.8 times in the runs below. Its gateway
received the whole block, and only then offered it. The aim was 1.3.

Figures are the ratio of the medians of 96 `get_into` calls through a guest and through its gateway's own handle, in turn. The job had 16 nodes of one rank on 4 cores
of a busy VM, and a rank's get took 2.5 to 4.8 ms. Each cell has four such ratios.

| Design | Whole copies | Coded |
|---|---|---|
| Store and forward | 1.61 to 1.83 | 1.67 to 1.84 |
| The guest pulls parts while they arrive | 1.56 to 1.63 | 1.46 to 1.62 |
| **And copies them from the gateway's memory** | 1.17 to 1.30 | 1.21 to 1.28 |

With 7.3 MB on 4 nodes of 8, the four languages' `get` took 1.22 to 1.30 times a rank's, and their `get_into`, `get_array` and checkpoint gets 1.10 to 1.48. So the aim is met only just, and not in every run.
A guest of another node took 1.4 to 1.5 times for `get_into`, and 1.5 to 2.2 for `get`.

## Overlap was not enough

I had expected overlap alone to reach 1.1. A profile showed that the two transfers did overlap, but that the gateway had become the limit. It lends pages to the socket
64 KiB at a time and wakes the guest for each, which took about 0.8 of the time that receiving them did. Giving the guest a core of its own changed nothing.

So a gateway now answers a pull with the piece's address, and the guest copies it with `process_vm_readv`. Pulls, windows and checksums are as before. I did not
measure that without the overlap, where two copies in series would remain. What is left is two small messages for each piece, and the last piece's copy.
A guest that shares one core with its gateway still pays for both copies.

## Rules

| Rule | Why |
|---|---|
| Parts count only if the outcome names their digest | A read that is tried again may find another value |
| Each data row of a coded block is a part, with its own checksum | Rows arrive side by side, so a single prefix would grow only at the end |
| All parts of an answer have one size | The same bytes may be coded again with other rows |
| A block that needs parity is offered whole | It is rare, and the parts that were offered are taken back |
| A second try asks for no parts | A slow source would make them time out again |
| Only a guest that declares the gateway's node reads its memory | Between nodes it is TCP, also on one machine |
| Each read also fetches a random word of the gateway's | Process IDs differ between containers |
| A read that fails turns the connection to TCP | Yama, seccomp and containers may forbid it. Such a guest gets the table's second row |
| A gateway never reads a guest's memory | A rank must not wait for another process. So puts are as before |

A guest that stops for seconds may read memory that its gateway has used again. Only the checksum catches that, and the get is then repeated.

## Not built

| Design | Why not |
|---|---|
| The gateway receives into memory that the guest maps | It would save the second copy too. But a caller may keep a value for ever, and a forked child would see it change |
| The gateway pushes pieces without pulls | Small answers would wait behind whole blocks |
| The guest pulls from the holders itself | It would need links to every rank, the view, and the gathering of rows |
