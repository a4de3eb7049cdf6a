# Where the time goes

## The first question for real machines

One machine cannot say what limits the job where packets are dear and machines are unequal. So, with the whole script at 47 calls a second, 200 MB a rank and the default bursts:

1. How far is each stage from what plain TCP allows on the same machines, and do they compute, send or wait meanwhile?
2. Do uploads and lines, which ended the collapse on one machine, also shorten storing and the bursts there?

The smallest cluster on which the job has failed as it did at full size has 32 machines of 4 cores, with 1,024 ranks.
