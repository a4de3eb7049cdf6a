# One judge of a job's data

## The problem

The view lists each range's holders, and says nothing of coded blocks. Seven places decided from the view alone whether data was safe or lost, or whether ranks could go.
Seven of sixteen nodes take every block and no range, so each of them was wrong in an ordinary large failure (bugs 2005, 2009, 2010, 2015, 2016 and 2150).

## Where the answer comes from

The options were weighed by reasoning, and only the last was built.

| Option | Result |
|---|---|
| Put the counts of blocks in the view | Every rewrite would make views, which cost every rank |
| Infer blocks from the crews and who is down | It cannot tell a rewritten block from an old one, so it never says yes after a failure |
| Ask about each keeper, as a restart does (`coding/need_polls`) | It answers only for ranks that are suspended or leaving, and one at a time |
| **`Safety`: the view, who has answered, and the primaries' counts** | Kept. It is pure, so recipes can use it too |

A sum of counts cannot show that one is missing, and a silent primary passed for one with no blocks. So each sum says how many ranges it covers, and its oldest view.
It counts only if it covers all that were asked, and no rank has gone up or down since. Demanding the newest view would give no answer during repair, which makes views all the time.

Commands and launchers survey the whole job. A ledger asks only the primaries of its rank's crew, as many ranks may ask at once.

## Left

The saver of a last snapshot still looks only at ranges to give up early (`dead_range_in`). With lost blocks its save fails all the same, after 20 s of retries.
