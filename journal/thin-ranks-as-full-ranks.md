# Making a thin rank a full rank

## The problem

A [thin rank](thin-ranks.md) is built on the guest's code, and the manual says that programs need no change. Models that tested this found nine places where it was still a guest, or where only its own storer knew of it
(bugs 5403, 5405 to 5409, 5412, 5416 and 5417). Most had one obvious cure. Three had a choice. Options that are not in bold were rejected by reasoning, and have no figures.

## Who knows that a rank has opened

A healthy thin rank had no entry in any view. So when its storer died, a mate could not tell a rank that had died too from one that was still reading its input.

| Option | Verdict |
|---|---|
| The mate waits 3 s, as before | Barriers leave out a rank that has yet to open |
| The mate waits `HOLDFAST_TIMEOUT` | A rank that died with its storer holds barriers for 300 s |
| An entry for each rank | A view would grow by tens of bytes for each thin rank |
| A bit for each rank, set after it is admitted | A kill just after `open` still costs 300 s |
| **A bit, and `open` returns once a view has it** | `open` waits for a view, and so needs the council |

The bit is left out of what recipes and guests fetch, so that stays empty in a healthy job.

## Sockets

| Option | Verdict |
|---|---|
| Raise the process's soft limit | The library is a guest in its process, and programs that use `select` break above 1,024 |
| Keep places for the ranks that are dealt to a storer | After a mate's death its ranks would be evicted in turn |
| Refuse a start unless all of the node's ranks fit one storer | It would refuse wide nodes with many storers, which worked |
| **Keep places for all, up to half of the sockets; refuse only if the share after one death does not fit** | Links get fewer. No job is refused whose thin ranks had fitted the guests' places |

## A barrier's grace

A thin rank whose node's storers are all down may be on its way to another node, or gone with them. Only time tells.

| Option | Verdict |
|---|---|
| Count such ranks as up until a storer reports them | It needs an entry for each rank of a lost node, and delays every takeover of their tasks |
| Wait in each barrier | A lost node would slow every later barrier |
| **Each process that decides a barrier waits once for each such failure** | If another rank becomes the decider, it waits once too |

The grace is 3 s after deaths, as for `close` and tasks. After a silence it is 10 s: an idle thin rank takes up to 6 s to give its gateway up, and then tries its mates for 1.5 s.
