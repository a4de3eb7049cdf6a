# A process that was replaced during `resume_alone(at_most)` discarded its successor's steps

Rank: 1. Status: fixed. Tests: `recipes.GoingBack.AProcessThatIsReplacedInItsCallDiscardsNoStepOfItsSuccessor`.

**Found by** a model reading the code. It was not seen on real processes.

**How it showed.** A process pauses between reading the record and writing it. Its successor goes back and saves new steps. The first wakes, and discards those too.

**Cause.** Its write lost, and it tried again on the new record with the same `at_most`. A group had the same fault.

**Fix.** It gets `Conflict` if a life that began after its first look has a whole step above `at_most`.

**Test.** The test puts the successor at that write. It was written with the fix.

**Limit.** A process that pauses *before* the call makes the calls of a new start that means to go back. Unlike `resume_all`, these forms have no attendance to ask. Numbered lives tell the two apart.
