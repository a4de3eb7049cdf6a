# The weakest machine's own blocks starve while all ranks read

Rank: 3. Status: open. There is no test: it has shown once, on 128 machines.

4,096 ranks audited 1 TB as fast as they could. One machine was 95% busy throughout, of which its host took 15 points. It sent 140 MB/s of fragments to readers, and took in 27.
Three of its ranks repeated a put for 120 s without success. No answer was wrong.

**Likely cause.** Thousands of readers each keep a least window, so the queue stands at the weakest machine, and its own ranks' windows close.
Each reader would have to learn for itself to pass that keeper over. A keeper that is far behind its peers could refuse reads instead, as parity can replace it.
