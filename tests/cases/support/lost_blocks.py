"""Seven of a lab's sixteen nodes fail, which takes its 10+6 blocks and none of its ranges."""

from place import Place, until

KEEPERS = [3, 7, 11, 15, 2, 6, 10]  # Rank r is in domain r % 4.
RECOVER = ["recover", "--accept-old-values", "--dead", *(f"n{rank}" for rank in KEEPERS)]


def until_coded(job, blocks):
    until(lambda: job.status()["blocks"]["coded"] == blocks, "the blocks to be coded", 90)


def kill_keepers(ranks):
    for rank in ranks:  # The pause leaves no time for a rewrite.
        rank.pause()
    for rank in KEEPERS:
        ranks[rank].kill()
    for rank in ranks:
        rank.resume()


def lose_and_reset(job, ranks):
    kill_keepers(ranks)
    until(lambda: "--reset-lost" in Place.tool(job, *RECOVER)[1], "recover to report the loss")
    code, said = Place.tool(job, *RECOVER, "--reset-lost")
    assert code == 0 and "lost blocks" in said and " 0 lost ranges" in said, said
