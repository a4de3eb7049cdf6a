"""A wired job whose ranks run stressed.cpp: streams of calls, with every answer checked and timed.

A stream has a kind, from 0 to 6, under which its figures are kept. Key number N is "kN".
"""

import collections
import mmap
import os
import re
import resource
import sys
import time
from datetime import datetime, timezone

import numpy

import compiled
from lab import CONTROL, Lab, MiB, say  # noqa: F401
from place import check_answers

TICKS, KINDS, FIELDS, RANKS, KEYS, TICKS_A_SECOND = 2400, 8, 8, 1024, 1 << 20, 4
WATCH = 7
Keys = collections.namedtuple("Keys", "first count least most")


def option(name, default):
    """The value of --name=VALUE."""
    given = [word.split("=", 1)[1] for word in sys.argv if word.startswith(f"--{name}=")]
    return type(default)(given[-1]) if given else default


def share_of(keys, rank, ranks):
    each = keys.count // ranks
    return keys._replace(first=keys.first + rank * each, count=each)


class Stressed(Lab):
    def begin(self, nodes, per_node, domains, cores=lambda node: None, **settings):
        resource.setrlimit(
            resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2
        )
        with open(os.path.join(os.path.dirname(__file__), "stressed.cpp")) as source:
            program = compiled.build(self.root, "rank.cpp", source.read(), "-O3", "-mcx16")
        with open(self.root + "/shared", "w+b") as file:
            file.truncate(8 * (2 + RANKS + TICKS * KINDS * FIELDS) + 16 * KEYS)
            words = numpy.frombuffer(mmap.mmap(file.fileno(), 0), numpy.int64)
        self.went_down = words[2 : 2 + RANKS]
        self.ticks = words[2 + RANKS :][: TICKS * KINDS * FIELDS].reshape(TICKS, KINDS, FIELDS)
        self.began, self.began_wall = time.monotonic(), time.time()
        words[0] = self.began * 1e6
        self.program, self.nodes, self.dead = [program, self.root + "/shared"], nodes, set()
        self.procs = self.launch(
            nodes, per_node, domains, wired=True,
            each=lambda rank: {"program": self.program, "cores": cores(rank // per_node)},
            **{"memory": "2GiB", **settings},
        )  # fmt: skip
        self.switch.ip("link add aside type bridge", "link set aside up")

    def now(self):
        return time.monotonic() - self.began

    def ranks_of(self, nodes):
        return [node * self.per_node + n for node in nodes for n in range(self.per_node)]

    def living(self, but=()):
        return [rank for rank in range(self.size) if rank not in self.dead and rank not in but]

    def tell(self, rank, *words):
        self.procs[rank].to.write(" ".join(map(str, words)).encode() + b"\n")
        self.procs[rank].to.flush()

    def stream(self, verb, kind, ranks, keys, puts=0.0, rate=0, threads=1, patience=60):
        """ "ask" and "walk" repeat each call until it is answered; "offer" is an open loop."""
        for rank in ranks:
            own = keys(rank) if callable(keys) else keys
            self.tell(rank, verb, kind, puts, rate, *own, threads, patience)

    def join(self, kind, ranks=None, stop=False):
        """Waits for a stream's end, and gives the number of calls that were given up."""
        ranks = self.living() if ranks is None else ranks
        for rank in ranks if stop else ():
            self.tell(rank, "stop", kind)
        for rank in ranks:
            self.tell(rank, "join", kind)
        return sum(int(self.procs[rank].answer(200)) for rank in ranks)

    def fill(self, keys, kind=0, at_once=None, puts=1):
        """Each rank puts its share of the keys, or with puts=0 reads it back."""
        ranks = self.living()
        for start in range(0, len(ranks), at_once or len(ranks)):
            some = ranks[start : start + (at_once or len(ranks))]
            self.stream("walk", kind, some, lambda r: share_of(keys, r, self.size), puts)
            assert self.join(kind, some) == 0, "keys could not be stored or read"

    def watch(self, ranks):
        self.stream("watch", WATCH, ranks, Keys(0, 0, 0, 0))

    def seen_down(self, but=(), since=0):
        return [rank for rank in self.living(but) if self.went_down[rank] > since * 1e6]

    def kill(self, nodes):
        for rank in self.ranks_of(nodes):
            self.dead.add(rank)
            self.procs[rank].process.kill()

    def power_off(self, nodes):
        self.switch.ip(*(f"link set port{node} nomaster" for node in nodes))
        self.kill(nodes)

    def cut(self, nodes, on=True):
        """The nodes still reach each other."""
        self.switch.ip(
            *(f"link set port{node} master {'aside' if on else 'hub'}" for node in nodes)
        )

    def close(self, seconds):
        for rank in self.living():
            self.tell(rank, "close", seconds)
        return collections.Counter(self.procs[rank].answer(seconds + 20) for rank in self.living())

    def figures(self, kinds, start=0, end=None):
        """Of the calls that began between those seconds. A stall is a call with all its repeats."""
        end = self.now() + 1 if end is None else end
        ticks = self.ticks[int(start * TICKS_A_SECOND) : int(end * TICKS_A_SECOND), kinds]
        ticks = ticks.reshape(-1, FIELDS)
        total, most = ticks.sum(0), ticks.max(0, initial=0)
        return {
            "ok": int(total[0]),
            "errors": int(total[1]),
            "unknown": int(total[5]),
            "slowest": round(most[2] / 1e6, 2),
            "stall": round(most[3] / 1e6, 2),
            "mean_ms": round(total[7] / max(total[0], 1) / 1000, 1),
            "mb": int(total[6] / 1e6),
        }

    def check_answers(self):
        check_answers(self.ticks[:, :, 4].sum() and f"such as {self.lines('WRONG')[:5]}")

    def busy(self, seconds, cores=None):
        """Waits, and gives the share of the time for which the cores were not idle."""
        names = {f"cpu{core}" for core in cores or os.sched_getaffinity(0)}

        def read():
            with open("/proc/stat") as lines:
                rows = [list(map(int, w[1:9])) for w in map(str.split, lines) if w[0] in names]
            return numpy.array([sum(row[3] + row[4] for row in rows), sum(map(sum, rows))])

        before = read()
        time.sleep(seconds)
        idle, total = read() - before
        return round(1 - idle / total, 2)

    def lines(self, prefix):
        return [line for line in self.events().splitlines() if line.startswith(prefix)]

    def worst_stalls(self, count=3, kind=None):
        lines = [line for line in self.lines("stall:") if kind is None or f"kind {kind}," in line]
        return sorted(lines, key=lambda line: -float(line.split()[1]))[:count]

    def logged(self, pattern=""):
        """The job's own log, with this job's seconds."""
        found = []
        for stamp, text in re.findall(
            r"^holdfast: (\S+)Z rank \d+ on \S+ (.*)$", self.events(), re.M
        ):
            at = datetime.fromisoformat(stamp).replace(tzinfo=timezone.utc).timestamp()
            if re.search(pattern, text):
                found.append(f"{at - self.began_wall:.2f} {text[:240]}")
        return found

    def kill_all(self):
        if keep := option("log", ""):
            with open(keep, "w") as file:
                file.write(self.events())
        for process in self.all:
            process.process.kill()
        super(Lab, self).kill_all()


run = Stressed.play
