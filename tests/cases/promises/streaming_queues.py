"""A program that submits and collects by turns gets results after more than 2 s."""

# Needs: root.
# Expected to fail in some runs: bug 20.

from promised import play

play("streaming_queues", seed=83, check="prompt")
