"""Bad links between two nodes of a wired Lab."""

DROP = "drop"
RESET = "tcp flags & rst == 0 reject with tcp reset"
DROP_LARGE = "meta length > 1000 drop"


def spoil(job, one, other, fate=DROP):
    for here, there in ((one, other), (other, one)):
        rule = f"type filter hook input priority 0; ip saddr 10.9.0.{there + 1} {fate};"
        job.hosts[here].nft(f"table ip cut{there} {{ chain input {{ {rule} }}; }}\n")
