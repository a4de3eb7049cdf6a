"""On links of 8 Mbit/s, a coded job takes over 45 s to close with its last snapshot."""

# Needs: root.
# Expected to fail in some runs: bug 1854.

from promised import play

LATE = "|".join(
    [
        r"began to close at",
        r"^(?!.*close\(\) ok).*close\(\) timeout",
        r"does not exit$",
        r"has not finished an order",
    ]
)
play("slow_last_snapshot", seed=2, check="closes explicit scenario", like=LATE)
