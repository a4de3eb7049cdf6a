# The seeds that failed, and what they showed

The last section corrects two of the verdicts before it.

Seeds 91,000,001 to 91,200,000 ran at 9bedcdb, in blocks of 500. One block hung, so about 199,500 ended. None lost a write or gave a
wrong answer. Six failed, and we traced each.

| Seed | Symptom | Cause | Whose |
|---|---|---|---|
| 91000058 | A step that never returned | A full queue reported its overflow again before it could drain | The product's; fixed in 7ad7541 |
| 91136578, 91087294 | A get of a healthy range ends `Unavailable` | A primary dropped stale writes in silence; see below | The product's; fixed in 802e249 |
| 91124936 | `close` ended without a rank | That rank was paused for over 30 s, which is the documented rule | The check's |
| 91055350 | Copies differ at rest | The check ran 238 ms after a late write with `retry_for`, before the followers heard of its commit | The check's |
| 91136281 | Released results are kept | The origin's last write still named an open one, which was settled 30 ms later. Only its next write frees them | The check's |

We changed no check for the last three.

## A request that is never answered

We first put the two `Unavailable` gets down to delays that had not drained, as with earlier seeds. That was half right. In both traces the get waits at a
hop whose window for the range is full, on an idle network. The window is held by old copies of writes, which the network delivered seconds late.
Their origin had long released them, so the primary counted them as stale and said nothing. That was harmless while only origins had windows.
Since [hops admit](hops-admit.md), each such copy holds room at every hop for a second, and a trickle of them closes the range to that hop.

The primary now refuses them. Both seeds pass, as does 500809 from an earlier search, but any change moves a seed's schedule. The evidence is
`Race.ADuplicateThatNobodyWaitsForIsAnsweredToo`, which fails without the refusal.

Real jobs make such copies whenever a write that was sent again is overtaken. So this may be part of the starvation in
[many-machines.md](many-machines.md), where hops gave up 220 requests a second. **That is a guess: no run on many machines has the fix.**

## After the fixes

Seeds 91,000,001 to 91,003,000 ran again at 802e249, which covers the block that hung. One failed, 91000810: a rank was
dropped from a list 160 ms before the check for spare copies, and was being given its copy back. That is the check's.
Of 50,000 fresh seeds there (from 92,000,001 and 93,000,001), one failed. 93015118 keeps released results, with settles still open at its last writes, as in 91136281.

## A second look at those that were blamed on the checks

Each was replayed at its own commit, and then again with the change that its verdict implies. A verdict counts only if the seed then passes.

| Seed | Verdict | Change |
|---|---|---|
| 91055350 | **Wrong: the product's.** An acknowledged write happened again after its range was reset | See [late-writes.md](late-writes.md) |
| 91124936 | The simulator's, but not as we said. The whole job was to be frozen, and three ranks ran on: faults strike a rank's latest process, and theirs had died while joining | The last faults strike the member. That also held for the strike that tests P1 |
| 91136281, 93015118 | The check's. After a lost answer, the budget for repeats held a settle back for 3.2 s | The run first demands that every write is settled, which it never did before |
| 91000810 | The check's. An accusation from the storm arrived 4.7 s after healing, and suspended a rank for 132 ms | If the view changed during the last rest, the run demands full copies and rest once more |

Our mistake had been to stop at a story that fitted the trace's last lines.

## A roll from an older view

204,800 fresh seeds at `ffb429c` gave no wrong or lost value, but in 120152073 and 120155102 **a job ended under a rank that was at work**. Its council was dead, so the roll went round the ring.
A rank that had been paused passed the roll over a process that had exited, and did not know of its restart. A rank that did know took the roll as proof, in one case 18 views later.
A roll now counts only in the view in which it was sent, and one from an older view brings its sender the newer one. `Close.ARollFromAnOlderView…` scripts it, and fails without the rule.

The search needed about 100,000 seeds for each of these. On 256 cores it takes a minute, so it is worth running after every change.

In 120164226 the council died with a domain. A node had come back 28 ms before, and had yet to get its seat again, so the check came too early.

## A version that could recur

Another 204,800 seeds at `60d996c` had 35 failures. 33 were the known rest of overload: 27 left over 1% of their writes unknown, and 6 suspended a healthy rank.

In 130111742 the durability check missed a key. In a job of two ranks its only holder had died, and the user had reset the range, so the key was rightly gone. But the check was right to be confused.
The dead rank had served in generation 4, in a view that the survivor never got, and the reset began the range in generation 4 again. **So a version could be given out twice**, and a `put_if` from before
could have won on another value. A reset now skips 1,024 generations. That is a margin and no proof, and `--accept-old-values` can still repeat versions, as the manual says.

Two kinds are open, and neither loses anything. Each came once more in 204,800 seeds after that fix, which had no other failure but 33 of overload.

| Seeds | What happens |
|---|---|
| 130059103, 140171677 | `recover` is still unavailable after 30 s. Survivors had accepted an earlier recovery, which declared a rank dead and never finished. That rank's restart has a later view. A second `recover`, which does not name it, waits for that view (`Recoveries::on_later_view`), which the accepted recovery forbids it to adopt (`Membership`'s `trusts`). By reading, naming the rank again is the way out, and the fix is to wait only for views of trusted senders |
| 140110538 | Since fixed, with the next ([bug 111](bugs/111-large-get-refused-at-rest.md)). One get of the audit is refused. Its large answer was sent directly and never arrived; the primary said so after 0.8 s. The origin did not send again, and had just been asked to rest from that range for 1.5 s |
| 130121138 | The same, but the answer was offered as a block. Its reader never began to pull it; we did not find what held its window |

## Seeds 320,000,001 to 320,200,000

They ran at `038c8d6`, at 0.034 core-seconds each. None lost a write or gave a wrong answer, and 27 failed.

| Seeds | Symptom | Cause |
|---|---|---|
| 18 | Overload alone left writes unknown, or suspended a rank | Bug 116 |
| 320044137, 320145284, 320150529, 320156329 | `close` had not returned after a minute | The check's. A dead rank's message, which the network may hold for 60 s, arrived late, and the job rightly waited 30 s more. The limit is still a minute, or 35 s from the arrival of such a message. No rank can tell its age, and to ignore a lone message could close the job under a rank that can only send |
| 320110045, 320150478, 320182882 | A range did not serve | The product's. Writes waited for room that a spare copy or an uncommitted tail never freed |
| 320169147 | A block was pulled for ever | In the transfer of blocks |
| 320194796 | A get at rest was never sent | In the admission of calls |

The simulator then got its missing faults and audits. Each was tried by removing a rule, on seeds 1 to 2,000.

| Rule removed | Seeds that fail |
|---|---|
| The job waits for a restart's claim (bug 26) | 36. None did until restarts paused between their two steps |
| Any rank reports a suspended one that it hears (bug 27) | 12. None did until the worker was suspended before its link was cut |
| A roll heeds restarts, and an old farewell is ignored (bug 28) | 27 |
| `put_if` compares versions on an absent key after a reset or a new era | 26 |

## At 185743d

74,250 fresh seeds from 322000001 ran before the machine was needed for other tests. None lost a write. Twelve failed the checks of overload (bug 116), and two failed otherwise:

| Seed | What failed |
|---|---|
| 322013555 | A get from a healthy range was not answered: [bug 428](bugs/428-simulated-get-is-not-answered.md) |
| 322063011 | After `--accept-old-values`, a get gave a put's value at version 1:12, where the dead majority had acknowledged that put as 2:12. It was the check's: see below |

### A write that both sides decided

In 322063011 a put waited in the socket of a paused primary (in 510047353, a mute one had it). Its origin sent it again to the next primary, which acknowledged it as 2:12. That side then died. The old primary woke, put the
write in its log as 1:12, and `recover --accept-old-values` made that log the range's.

The survivors cannot avoid this. The end of a survivor's log holds writes that were acknowledged, whose commit it has not heard of, and looks just the same if the dead decided them again.
To drop it would lose acknowledged writes in the usual case, where the dead did nothing. Only a process that knew the later views had the other answer, and that is dead or gets `Closed`.

The check now also accepts a value and version that stood uncommitted in a survivor's log when the flag was given, if that very write was answered in a view that was given up.
By the same argument that may be a `put_if` which the dead had refused, so the manual and the README's limits now say so.

### A drain after the storm

In 340002510 two drains of a job of five nodes were granted 2 s after the healing, while the check waited for its second strike. It then killed two of the three nodes that were left, and demanded the council of five.
It now restarts the drained ranks first. In 520005695 such a drain came before the last puts, and the simulator crashed as it called on the rank that had ended.
It now has everyone back there too.

## At 4d7ed89

200,000 fresh seeds from 510000001 lost no write. Thirty failed the checks of overload (bug 116), and three failed otherwise:

| Seed | What failed |
|---|---|
| 510047353 | The check of old values, as [above](#a-write-that-both-sides-decided) |
| 510168825 | A range did not serve for 30 s: [bug 490](bugs/490-full-queue-repeats-pieces.md) |
| 510183142 | The audit's. It read through a rank that was leaving, and that rank exited. It now asks another in that case |

## At 07b62b3

Of 200,000 fresh seeds from 510600001, 32 failed the checks of overload (bug 116), and none failed otherwise.

## At bc430b0

200,000 fresh seeds from 610000001 had no loss, wrong answer or hang. Twenty-nine failed the checks of overload (bug 116), and three are [bug 604](bugs/604-lookup-and-recover-too-careful.md).

## At fef6285

200,000 fresh seeds from 720000001 had no loss, wrong answer or hang. Twenty-three failed the checks of overload (bug 116).
In 720091315, which fails at e01a858 too, a rank refused one of the audit's own gets. Seven seconds after an overload it still sent them one at a time, so that this one ran out of time in its queue. It is counted under bug 116.

## At 4d0b498

200,000 fresh seeds from 860000001 lost no write, and had no wrong answer or hang. Thirty failed the checks of overload (bug 116). Four failed otherwise, and their checks were left as they are:

| Seed | What failed | As read from its trace |
|---|---|---|
| 860082948 | A rank refused one of the audit's gets | Not traced. The message is that of 720091315, and it fails at f4dbc75 too |
| 860077675 | A rank ended the job while another worked | That one was drained, and the last view had put it out, but it had missed that view. Its writes already ended `Closed`. The others had all called `close`, and had lost their council. It fails at f4dbc75 too |
| 860084143, 860175644 | `recover` asked for its flag needlessly | Each follows an earlier `recover` among faults, and passes at f4dbc75. So it is probably the cost of [bug 920](bugs/920-recover-beside-firewall-hides-old-values.md)'s fix |

## At 20cf70d3

Seeds 860077675 and 4000000000000172 no longer fail, and neither cause is known to be fixed. In the second, a get of the audit had ended `Unavailable` unsent, as in [bug 3061](bugs/3061-large-gets-wait-after-overload.md).
A script that cuts a drained rank off as it is put out did not show the first: the others closed after 30 s, and its put ended `Closed`. They had their council, though.
