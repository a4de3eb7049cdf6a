# One lost message made a get fail on an idle network

Rank: 3. Status: fixed. Test: `Window.ALostMessageAmongPromptAnswersDoesNotHoldUpALargeOne`.

**Found** by seed 227, two seconds after a flood had ended.

**Cause.** A message that is larger than its window is followed by a pause, which grows with the round's mean delay. An overdue flight counts as 1.2 s in that mean. So one of those
among four prompt answers gave the longest pause, 0.8 s, and a hop holds a request for no longer than that.

**Fix.** The pause goes by the delay of the round's answers, if it had any. The window's size still counts overdue flights.

**Cost.** None that the simulated floods' tests show.
