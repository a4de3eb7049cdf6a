# The waits of guests whose host lost power stay at their gateway for good

Rank: 3. Status: fixed. Tests: `cases.guests.powerless_guests_waits_stay_for_good`.

**Found by** a model testing the core's calls through guests.

**How it showed.** Twelve guests of one rank had 10,000 waits each, with no timeout, when their host lost power. 32 s later the rank could not start 125,000 waits of its own, though it may have 131,072 (3 of 3 runs).
It could if the guests were killed on a host that stayed on (2 of 2). After eight guests with 16,384 each, every single wait of the rank ended `Unavailable`, for all the 60 s that were watched (one run).

**Cause.** A gateway cancels a guest's waits only when its connection ends. It sends nothing on an idle one, which has no keep-alive, and it dismisses a silent guest only for its place or its room for large values.

**Fix.** While a guest with calls is silent for over 2 s, the gateway has the kernel probe its host. A paused guest's host answers, so it keeps its waits.

**Test.** The case was expected to fail until the fix, and passes with it, also with `--control`.

**Cost.** A paused guest whose host is cut off loses its connection, and asks for its waits again when it wakes.
