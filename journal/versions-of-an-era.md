# Versions after history is given up

A version is a range's generation and a sequence. Two things go back to an earlier state: a restore, and a recovery over a dead council, which begins an era.
The history that they give up may have used any later version, and a program may still hold one. If it recurs, an old `put_if` wins over a value that it never saw.

No rule can exclude that for certain. Two restores of one snapshot, on machines that share nothing, start from the same state, so only chance or a clock can tell them apart.
Likewise the survivors of a partition cannot know how far the dead got.

| Option | Why not, or why |
|---|---|
| Skip 1,024 generations, as resets did | A guess. It does nothing for two restores of one snapshot |
| Give the era some bits of the version | A version has 63 bits and all are used. Snapshots store them. It also does nothing for restores |
| Take the generation from the clock | 23 bits last years only at one a minute, and a busy range uses more. Safety would rest on clocks |
| Count restores in the snapshot's directory | It may be read-only, or a copy |
| **Add a random offset below 2^38 to the sequence** | A stale version equals a key's present one with a chance of at most 1 in 2.7 × 10^11. No format changes |

The offset is part of the view. A first launch has none, so its versions stay short. An era raises every range's generation, so one generation never has two offsets,
and versions still rise from whatever survived. A range can take 8 × 10^11 writes after that, three quarters of what it could before.

Order is another matter: a new version should also be above those that were given up, or a `wait` for a later one than that would not wake. An era still skips 1,024 generations for this,
while fewer than half are used. Only uniqueness no longer rests on it. A restore starts just above its snapshot, as the given-up history is the user's own choice.
