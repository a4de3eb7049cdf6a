"""The scenes and their targets. Figures stay comparable only while a scene stays as it is, so
give a changed load a new name."""

from __future__ import annotations

from dataclasses import replace

from .scene import KIB, MIB, Real, Scene, Simulated

HOURS = 3600
LONGEST = {"longest_call_s": 1.9}
UNDISTURBED = {"views": 0, "healthy_suspensions": 0, "repair_mb": 0}

FULL_LINKS = Real("burst", 12, 4, mbit=100, small_rate=3, sizes=(4 * MIB, 4 * MIB), blocks_each=3)
COST = Real("cost", 16, cores=2, blocks_each=8)

BLOCKS = [
    Scene(
        "burst-busy",
        "blocks",
        "240 ranks on two cores each put a block of 4 to 8 MiB",
        Real("burst", 40, 6, 5, cores=2, small_rate=3, sizes=(4 * MIB, 8 * MIB)),
        {"burst_s": 15, "small_failed": 9, **LONGEST},
    ),
    Scene(
        "burst-links",
        "blocks",
        "48 ranks on 12 links of 100 Mbit/s each put three blocks of 4 MiB",
        FULL_LINKS,
        {"time_over_tcp": 1.2, **LONGEST},
    ),
    Scene(
        "burst-guests",
        "blocks",
        "As burst-links, from a guest on each node",
        replace(FULL_LINKS, guests=12, blocks_each=12),
        LONGEST,
    ),
    Scene(
        "burst-copies",
        "blocks",
        "As burst-links, with one block a rank, in four whole copies",
        replace(FULL_LINKS, blocks_each=1, settings={"copies": 4}),
        LONGEST,
    ),
    Scene(
        "burst-weak-node",
        "blocks",
        "As burst-links, with one block a rank, and one link at a tenth of the speed",
        replace(FULL_LINKS, blocks_each=1, weak_nodes=1),
        LONGEST,
    ),
    Scene(
        "burst-small-blocks",
        "blocks",
        "100 ranks on two cores each put 20 blocks of 256 KiB",
        Real("burst", 25, 4, 5, cores=2, small_rate=3, sizes=(256 * KIB,) * 2, blocks_each=20),
        LONGEST,
    ),
    *(
        Scene(
            f"flood-{48 * threads}",
            "blocks",
            f"{48 * threads} writers on the links of burst-links put for 20 s, and repeat nothing",
            replace(FULL_LINKS, play="flood", blocks_each=2, threads=threads, seconds=20),
            {"goodput_over_tcp": 0.8, **LONGEST},
        )
        for threads in (1, 4, 16)
    ),
    Scene(
        "cost",
        "blocks",
        "16 idle nodes each put, overwrite and get eight blocks of 8 MiB",
        COST,
        {"put_core_s_a_gb": 3, "get_core_s_a_gb": 1},
    ),
    Scene(
        "cost-copies",
        "blocks",
        "As cost, in four whole copies",
        replace(COST, settings={"copies": 4}),
    ),
    Scene(
        "cost-1m",
        "blocks",
        "As cost, with 64 blocks of 1 MiB",
        replace(COST, sizes=(MIB, MIB), blocks_each=64),
    ),
    Scene(
        "cost-256k",
        "blocks",
        "As cost, with 128 blocks of 256 KiB",
        replace(COST, sizes=(256 * KIB, 256 * KIB), blocks_each=128),
    ),
    Scene(
        "cost-busy",
        "blocks",
        "As cost-1m, by 128 ranks with eight blocks each",
        replace(COST, per_node=8, sizes=(MIB, MIB)),
    ),
    Scene(
        "burst-mixed",
        "blocks",
        "As burst-busy, with four blocks of 64 KiB to 8 MiB each",
        Real("burst", 40, 6, 5, cores=2, small_rate=3, sizes=(64 * KIB, 8 * MIB), blocks_each=4),
        LONGEST,
    ),
]

NOISY = Real(
    "random_freezes", 48, 1, 8, guests=4, mbit=1000,
    data_mib=1000, small_rate=10, block_rate=0.05, seconds=40, settling=12,
)  # fmt: skip
ONE_BAD_NODE = replace(NOISY, nodes=16, data_mib=300, block_rate=0.2, seconds=30)

REPAIR = [
    Scene(
        "freezes-48",
        "repair",
        "Each of 48 nodes freezes for 50 to 500 ms about every 10 s, in a store of 1 GB",
        NOISY,
        {"extra_mb": 500, "repair_mb": 0},
    ),
    Scene(
        "stutter",
        "repair",
        "One node of 16 stops for 170 ms in every 500",
        replace(ONE_BAD_NODE, play="stutter"),
    ),
    Scene(
        "slow-node",
        "repair",
        "One node of 16 runs for 10 ms in every 60",
        replace(ONE_BAD_NODE, play="slow_node"),
    ),
    Scene(
        "slow-link",
        "repair",
        "One link of 16 has 10 of its 100 Mbit/s for 30 s",
        replace(ONE_BAD_NODE, play="slow_link", mbit=100),
    ),
    Scene(
        "lossy-link",
        "repair",
        "One node of 16 loses a tenth of the packets that it is sent",
        replace(ONE_BAD_NODE, play="lossy_link"),
    ),
    Scene(
        "flapping-node",
        "repair",
        "One node of 16 is cut off for 1 s in every 4",
        replace(ONE_BAD_NODE, play="flapping_node"),
    ),
    Scene(
        "chassis-restart",
        "repair",
        "4 of 32 idle nodes are killed, and restarted once repair has ended",
        Real("chassis_restart", 32, 1, 8, data_mib=400, settling=12),
        {"sent_over_lost": 7, "sent_over_lost_with_restart": 10},
    ),
    Scene(
        "rolling-loss",
        "repair",
        "Five of 16 nodes on 100 Mbit/s lose power, one every 3 s",
        Real("rolling_loss", 16, 1, 8, mbit=100, data_mib=500, small_rate=10, seconds=15),
        {"blocks_lost_share": 0, "small_keys_lost": 0},
    ),
    Scene(
        "chassis-return",
        "repair",
        "One of three chassis, of 55 ranks on a crowded uplink, returns after a cut of 34 s",
        Real("chassis_return", 33, 5, 3, small_rate=6, block_rate=0.01, seconds=34),
        {"served_in_worst_5_s": 0.8},
    ),
]

# Every eighth process calls four times as often, so the mean is 47 calls a second.
SMALL_CALLS = Real("calm", 20, 4, 5, settings={"copies": 5, "links": 64}, small_rate=34, seconds=10)
WITH_BLOCKS = replace(
    SMALL_CALLS, per_node=2, guests=4, settings={}, data_mib=200, small_rate=10, block_rate=1
)

STALL = [
    Scene("calm", "stall", "80 ranks on 20 nodes each make 47 small calls a second", SMALL_CALLS),
    Scene(
        "killed-node",
        "stall",
        "As calm, and a node is killed",
        replace(SMALL_CALLS, play="killed_node", seconds=5),
    ),
    Scene(
        "silent-node",
        "stall",
        "As calm, and a node loses power",
        replace(SMALL_CALLS, play="silent_node", seconds=5),
        {"small_stall_ms": 60},
    ),
    Scene(
        "freezes",
        "stall",
        "As calm, and one node after another freezes for 50 to 500 ms",
        replace(SMALL_CALLS, play="single_freezes"),
        {"small_stall_ms": 60, **UNDISTURBED},
    ),
    Scene(
        "silent-node-blocks",
        "stall",
        "40 ranks and 4 guests also get and put coded blocks, and a node loses power",
        replace(WITH_BLOCKS, play="silent_node", seconds=5),
        {"small_stall_ms": 60, "block_stall_ms": 600},
    ),
    Scene(
        "freezes-blocks",
        "stall",
        "As freezes, on the job of silent-node-blocks",
        replace(WITH_BLOCKS, play="single_freezes"),
        {"small_stall_ms": 60, **UNDISTURBED},
    ),
]

WEAK = "--processor-slowdown 24"  # Cores are then about two thirds busy, instead of a third.
STORM = f"{WEAK} --slow-nodes 2 --freeze-gap 15 --fault partition:domain=1@2+4"
# Like busy virtual machines, whose hosts take a tenth of the time: calls take 20 ms, and some 100.
STOLEN = f"{WEAK} --round-trip-ms 3 --freeze-gap 0.2 --shortest-freeze-ms 3 --longest-freeze-ms 60"
BUSY_CORES = "--nodes 40 --ranks-per-node 6 --nodes-per-domain 8 --processor-slowdown 280 --calls 3"
CODED = "--copies 0 --block-megabytes 20"
SILENT_CHASSIS = "--seconds 3 --fault power:domain=1@0.5"
FULL_JOB = "--nodes 2000 --nodes-per-domain 64 --check-one-in 16"
# The layout of fragments depends on nodes and chassis, so one rank a node is enough.
LARGE_STORE = "--nodes 2000 --ranks-per-node 1 --block-megabytes 50 --peak-calls 1"


def noise(name: str, about: str, options: str, **targets: float) -> Scene:
    """400 ranks on 50 nodes of one core, in 10 chassis."""
    job = Simulated("noise", f"--nodes 50 --nodes-per-domain 5 --seconds 10 {options}")
    return Scene(f"sim-{name}", "sim", about, job, targets, most_seconds=HOURS)


SIMULATED = [
    noise("calm", "400 ranks on 50 weak nodes each make 47 small calls a second", "--seconds 3"),
    noise(
        "overload",
        "Each rank offers 200 calls a second, which fills the cores",
        f"{WEAK} --seconds 4 --calls 200",
    ),
    noise("killed-node", "A node is killed", "--seconds 3 --fault kill:random=1@0.5"),
    noise("silent-node", "A node loses power", "--seconds 3 --fault power:random=1@0.5"),
    noise("silent-chassis", "A chassis loses power", SILENT_CHASSIS),
    noise(
        "two-holders", "Two holders of a range lose power", "--seconds 3 --fault power:group=2@0.5"
    ),
    noise("freezes", "Each node freezes about once in 30 s", "--freeze-gap 30", **UNDISTURBED),
    noise("stolen", "Each node stops for 3 to 60 ms, five times a second", f"{STOLEN} --seconds 4"),
    noise(
        "stolen-chassis",
        "As sim-stolen, and a chassis loses power",
        f"{STOLEN} --seconds 4 --fault power:domain=1@1.5",
    ),
    noise("third-speed", "Two nodes have a third of the speed", f"{WEAK} --slow-nodes 2"),
    noise(
        "sixth-speed",
        "Two nodes have a sixth of the speed",
        f"{WEAK} --slow-nodes 2 --slowdown 6",
        small_p99_ms=50,
    ),
    noise("storm", "Slow nodes, freezes, and a chassis that is cut off for 4 s", STORM),
    noise("storm-blocks", "As sim-storm, with coded blocks", f"{STORM} {CODED} --block-calls 0.1"),
    noise(
        "silent-node-blocks",
        "A node loses power, with coded blocks",
        f"{CODED} --block-calls 1 --seconds 3 --fault power:random=1@0.5",
        block_stall_ms=600,
    ),
    noise(
        "burst-busy",
        "240 ranks, on cores as slow as those of burst-busy, each overwrite two blocks",
        f"{CODED} {BUSY_CORES} --burst-blocks 2 --seconds 1",
        codings_a_block=1.05,
    ),
    Scene(
        "sim-burst-links",
        "sim",
        "96 ranks on 12 links of 100 Mbit/s each overwrite four blocks",
        Simulated(
            "scale",
            "--nodes 12 --nodes-per-domain 3 --gigabits 0.1 --queue-ms 20 --block-megabytes 20 "
            "--peak-calls 3 --calm-share 1 --burst 0.1 --burst-blocks 4",
        ),
        {"codings_a_block": 1.05},
    ),
    Scene(
        "sim-overload-seeds",
        "sim",
        "1,000 seeds in which overload is the only fault",
        Simulated("seeds", seeds=1000),
        {"seeds_with_suspensions": 0},
        HOURS,
    ),
]

LARGE = [
    Scene(
        "silent-chassis-512",
        "large",
        "One of 8 chassis of 512 real ranks loses power; it needs 32 cores",
        Real("silent_chassis", 64, 8, 8, cores=32, small_rate=34, seconds=5),
        {"small_stall_ms": 100},
    ),
    Scene(
        "sim-silent-chassis-16000",
        "large",
        "A chassis of 64 nodes loses power, among 16,000 ranks on weak nodes",
        Simulated("noise", f"{FULL_JOB} {SILENT_CHASSIS} --seconds 1.5"),
        {"small_stall_ms": 150},
        4 * HOURS,
    ),
    Scene(
        "sim-five-percent",
        "large",
        "5% of 2,000 nodes are killed",
        Simulated("scale", f"{LARGE_STORE} --fault kill:percent=5@0.1"),
        {"sent_over_lost": 4.5},
        4 * HOURS,
    ),
    Scene(
        "sim-cabinet",
        "large",
        "Four adjacent chassis, 256 of 2,000 nodes, are killed",
        Simulated("scale", f"{LARGE_STORE} --fault kill:domain=4,5,6,7@0.1"),
        {"sent_over_lost": 7},
        4 * HOURS,
    ),
    Scene(
        "sim-overload-20000",
        "large",
        "20,000 seeds in which overload is the only fault",
        Simulated("seeds", seeds=20_000),
        {"seeds_with_suspensions": 0},
        24 * HOURS,
    ),
]

SCENES = {scene.name: scene for scene in [*BLOCKS, *REPAIR, *STALL, *SIMULATED, *LARGE]}
