"""What a scene is. scenes.py lists them."""

from __future__ import annotations

from collections.abc import Mapping
from dataclasses import dataclass, field, replace

KIB, MIB = 2**10, 2**20
Figures = dict[str, float]


class BrokenPromise(Exception):
    """A wrong answer, lost data, or a violation that the simulator found."""


class Unsupported(Exception):
    """This build or machine cannot run the scene."""


@dataclass(frozen=True)
class Real:
    """A job of real processes, with a network namespace for each node."""

    play: str  # The function of bursts.py or failures.py that runs on it.
    nodes: int
    per_node: int = 1
    domains: int = 4
    guests: int = 0
    cores: int = 4
    mbit: int = 0  # Each node's link, each way; 0 sets no limit.
    settings: Mapping[str, int] = field(default_factory=dict)  # The library's.

    data_mib: int = 0  # Of blocks that are stored beforehand, unless it is a burst.
    small_rate: float = 0  # Calls a second for each process.
    block_rate: float = 0
    seconds: float = 0  # Of the flood or the fault.
    settling: float = (
        0  # Repair has ended once the job has been quiet for so long; 0 does not wait.
    )

    # A burst or flood.
    sizes: tuple[int, int] = (8 * MIB, 8 * MIB)
    blocks_each: int = 1
    threads: int = 1
    weak_nodes: int = 0  # Their links have a tenth of the speed.

    def miniature(self) -> Real:
        return replace(
            self,
            nodes=12,
            per_node=1,
            domains=min(self.domains, 6),
            guests=min(self.guests, 2),
            data_mib=min(self.data_mib, 12),
            small_rate=min(self.small_rate, 10),
            seconds=min(self.seconds, 3),
            settling=min(self.settling, 2),
            sizes=(512 * KIB, 512 * KIB),
            blocks_each=min(self.blocks_each, 2),
            threads=min(self.threads, 2),
        )


@dataclass(frozen=True)
class Simulated:
    """A run of `holdfast sim`. Of options that are given twice, the later counts."""

    mode: str  # "noise", "scale" or "seeds".
    options: str = ""
    seeds: int = 0  # How many a run of "seeds" searches.

    def miniature(self) -> Simulated:
        if self.mode == "seeds":
            return replace(self, seeds=2)
        shape = " --nodes 16 --ranks-per-node 2 --nodes-per-domain 2"
        return replace(self, options=self.options + shape + " --seconds 3" * (self.mode == "noise"))


@dataclass(frozen=True)
class Scene:
    name: str
    group: str
    about: str
    job: Real | Simulated
    targets: Mapping[str, float] = field(default_factory=dict)
    most_seconds: int = 600  # A run that takes longer is ended, and fails.
