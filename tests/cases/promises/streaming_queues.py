"""A program that submits and collects by turns gets results after more than 2 s."""

# Needs: cores.
# Needs: root.

from promised import play

play("streaming_queues", seed=83, check="prompt")
