"""A wired job under uneven load, whose calls are all recorded, and then checked and timed.

Its ranks and guests run recorded.cpp. Small keys and blocks get skewed gets, puts and conditional
puts, and every eighth process calls four times as often. A failed call is repeated, and a stall is
the time from its first try to its answer. bench/scoreboard runs on it too. Needs root, ip, tc, g++ and NumPy.
"""

import collections
import os
import re
import resource
import signal
import time
from datetime import datetime, timezone

import numpy

import compiled
from lab import CONTROL, Lab, MiB, say  # noqa: F401
from place import check_answers, give_up  # noqa: F401
from stressed import Keys, option

FIELDS = "op kind key size first began answered ended starved said status argument version stamp"
RECORD = numpy.dtype([(name, "i8") for name in FIELDS.split()])
Call = collections.namedtuple("Call", FIELDS + " rank")
GET, PUT, PUT_IF, SEEN_DOWN = range(1, 5)
OK, ABSENT, CONFLICT, UNAVAILABLE, UNKNOWN, OPEN = 0, 1, 3, 4, 5, 255
NAMES = {4: "Unavailable", 5: "Unknown", 7: "Full", 8: "Invalid", 9: "Closed", 12: "Lost"}
FILL, SMALL, BLOCK, OFFERED, AUDIT = range(5)  # The kinds of stream.


def wrong_answers(calls):
    """What no order of the calls can explain. A key's versions give the order of its writes."""
    keys, wrong = collections.defaultdict(list), []
    for call in calls:
        if call.op <= PUT_IF:
            keys[call.key].append(call)
    for some in keys.values():
        tries = collections.defaultdict(list)
        for call in some:
            if call.op != GET and call.status in (OK, UNKNOWN, OPEN):
                tries[call.stamp].append(call)
        told = [call for call in some if call.status <= CONFLICT]
        stamps, versions, makers = {}, {}, {}
        for call in told:
            if call.status == CONFLICT and call.version == call.argument:
                wrong.append(("a conflict with the version that was given", call))
            if call.status != OK:
                continue
            if call.op != GET and makers.setdefault(call.version, call) != call:
                wrong.append(("two writes got one version", call))
            if not any(write.began < call.ended for write in tries.get(call.stamp, ())):
                wrong.append(("a damaged value, or that of a refused write", call))
            if stamps.setdefault(call.version, call.stamp) != call.stamp:
                wrong.append(("one version has two values", call))
            if versions.setdefault(call.stamp, call.version) != call.version:
                wrong.append(("a write took effect twice", call))
        known = sorted({0, *(call.version for call in told)})
        before = dict(zip(known[1:], known))
        ends, newest = sorted(((c.ended, c.version) for c in told), reverse=True), 0
        for call in sorted(told, key=lambda call: call.began):
            while ends and ends[-1][0] < call.began:
                newest = max(newest, ends.pop()[1])
            wrote = call.op != GET and call.status == OK
            if call.version < newest + wrote:
                wrong.append(("an old version, or a lost key", call))
            if wrote and call.op == PUT_IF and before[call.version] != call.argument:
                wrong.append(("a conditional put won wrongly", call))
    return wrong


class Recorded(Lab):
    small, patience, walkers = Keys(0, 4000, 16, 2000), 40, 12

    def begin(self, nodes, per_node, domains, data_mib, mbit=0, guests=0, **settings):
        """Node N is in domain N % domains. Blocks have 160 KiB to 4 MiB."""
        most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
        with open(os.path.join(os.path.dirname(__file__), "recorded.cpp")) as source:
            self.program = compiled.build(self.root, "rank.cpp", source.read(), "-O2")
        self.nodes, self.files, self.gone, self.hit = nodes, [], set(), set()
        self.faults, self.states, self.wall = collections.Counter(), [], time.time() - self.now()
        self.procs = self.launch(
            nodes, per_node, domains, wired=True,
            each=lambda rank: {"program": self.command(rank)}, **{"memory": "1GiB", **settings},
        )[:]  # fmt: skip
        for guest in range(guests):
            node = guest * nodes // guests
            self.procs.append(self.spawn(None, node, program=self.command(self.size + guest)))
            assert self.procs[-1].answer() == "open"
        self.node_of = [r // per_node for r in range(self.size)]
        self.node_of += [guest * nodes // guests for guest in range(guests)]
        self.blocks = Keys(100000, int(data_mib / 1.19), 160 << 10, 4 * MiB)
        for keys in (self.small, self.blocks):
            assert not self.walk(FILL, keys, puts=1), "the store could not be filled"
        for node in range(nodes if mbit else 0):
            self.shape(node, mbit)
        self.until_safe(self.size)
        self.held = {row["node"]: row for row in self.report("status", "--nodes")["nodes"]}

    now = staticmethod(time.monotonic)

    def command(self, rank):
        self.files.append((rank, f"{self.root}/record{len(self.files)}"))
        return [self.program, self.files[-1][1]]

    def on(self, nodes):
        return [rank for rank, node in enumerate(self.node_of) if node in nodes]

    def living(self):
        return [rank for rank in range(len(self.procs)) if rank not in self.gone]

    def domain(self, *numbers):
        return [node for node in range(self.nodes) if node % self.domains in numbers]

    def tell(self, rank, *words):
        self.procs[rank].to.write(" ".join(map(str, words)).encode() + b"\n")
        self.procs[rank].to.flush()

    def ask(self, ranks, *words):
        for rank in ranks:
            self.tell(rank, *words)
        return [self.procs[rank].answer(200) for rank in ranks]

    def stream(self, rank, verb, kind, keys, rate=0, puts=0, swaps=0, skew=1, patience=0):
        """Starts one thread. "walk" ends by itself, and "ask", "offer" and "watch" at stop()."""
        self.tell(rank, verb, kind, *keys, rate, puts, swaps, skew, patience)

    def walk(self, kind, keys, puts=0, patience=60, threads=1):
        """Puts or gets every key once, and gives the number that were not served."""
        began, ranks = self.now(), [r for r in self.living() if r not in self.hit] or self.living()
        ranks = ranks[:: max(1, len(ranks) // self.walkers)]
        edges = [
            keys.first + keys.count * n // (len(ranks) * threads)
            for n in range(len(ranks) * threads + 1)
        ]
        for rank, first, end in zip(ranks * threads, edges, edges[1:]):
            share = keys._replace(first=first, count=end - first)
            self.stream(rank, "walk", kind, share, puts=puts, patience=patience)
        self.ask(ranks, "join")
        served = {c.key for c in self.calls(began) if c.kind == kind and c.status <= ABSENT}
        return keys.count - len(served)

    def load(self, small=20, blocks=0.15, ranks=None):
        """Calls a second for each process."""
        for rank in self.living() if ranks is None else ranks:
            busy = 4 if rank % 8 == 3 else 1
            for _ in range(2 if small else 0):
                self.stream(
                    rank, "ask", SMALL, self.small, busy * small / 2, 0.15, 0.15, 3, self.patience
                )
            if blocks:
                self.stream(
                    rank, "ask", BLOCK, self.blocks, busy * blocks, 0.25, 0.1, 2, self.patience
                )

    def stop(self):
        self.ask(self.living(), "stop")

    # Faults. Each marks its processes as hit, which leaves their own calls out of the stalls.

    def signal(self, nodes, number):
        for rank in self.on(nodes):
            if rank not in self.gone:
                self.procs[rank].process.send_signal(number)

    def kill(self, nodes):
        self.signal(nodes, signal.SIGKILL)
        self.gone.update(self.on(nodes)), self.hit.update(self.on(nodes))
        self.faults["nodes killed"] += len(nodes)

    def freeze(self, nodes, seconds):
        self.signal(nodes, signal.SIGSTOP)
        time.sleep(seconds)
        self.signal(nodes, signal.SIGCONT)
        self.faults["freezes"] += len(nodes)

    def plug(self, nodes, where):
        self.switch.ip(*(f"link set port{node} {where}" for node in nodes))

    def power_off(self, nodes):
        self.plug(nodes, "nomaster")
        self.kill(nodes)

    def mend(self, nodes):
        self.plug(nodes, "master hub")

    def restart(self, nodes):
        self.mend(nodes)
        ranks = [rank for rank in self.on(nodes) if rank < self.size]
        for rank in ranks:
            self.procs[rank] = self.spawn(rank, program=self.command(rank))
        self.faults["nodes restarted"] += len(nodes)
        return ranks

    def opened(self, ranks, seconds=60):
        answers = [self.procs[rank].answer(seconds) for rank in ranks]
        self.gone -= {rank for rank, answer in zip(ranks, answers) if answer == "open"}
        return answers == ["open"] * len(ranks)

    # Figures.

    def sent(self):
        """The bytes that all nodes have sent."""
        with open("/proc/thread-self/net/dev") as lines:
            rows = [line.replace(":", " ").split() for line in lines]
        return sum(int(row[1]) for row in rows if row[0].startswith("port"))

    def repaired(self):
        """The bytes that the job says it has repaired. It counts a block once, and not its fragments."""
        lines = self.tool("status", "--prometheus", "--interval", "0.1").splitlines()
        counts = [
            float(line.split()[-1])
            for line in lines
            if re.match(r"holdfast_\w*repair_sent_bytes", line)
        ]
        assert counts, lines
        return sum(counts)

    def look(self):
        """Asks for the status, and shows it if it has changed."""
        try:
            s = self.status()
        except Exception:
            return say("no status")
        ranges = {
            k: v
            for k, v in s["ranges"].items()
            if v and k not in ("short_of_copies", "missing_copies")
        }
        blocks = {
            k: s["blocks"][k]
            for k in ("unsafe", "unavailable", "lost")
            if s.get("blocks", {}).get(k)
        }
        state = (
            s["verdict"],
            "down",
            s["ranks"]["down"],
            "survives",
            s["survives"]["nodes"],
            ranges,
            blocks,
        )
        if not self.states or state != self.states[-1][1]:
            say(
                *state,
                f"fullest {s['memory']['fullest_rank_ratio']:.2f}",
                s.get("blocks", {}).get("fragments"),
            )
        self.states.append((self.now(), state))
        return s

    def calls(self, since=0):
        found = []
        for rank, path in self.files:
            if os.path.exists(path) and os.path.getsize(path):
                rows, count = numpy.memmap(path, RECORD, "r"), 1024
                while rows["op"][count - 1]:
                    count *= 2
                rows = numpy.array(rows[:count])
                rows = rows[(rows["began"] > 0) & (rows["first"] >= since * 1e6)]
                rows["status"][rows["ended"] == 0] = OPEN  # A kill can tear the last records.
                found += [Call(*row, rank) for row in rows.tolist()]
        return found

    def figures(self, start, end=None, ranks=None):
        """Of the calls that processes which were not hit began between those times."""
        end, out = (end or self.now()) * 1e6, {}
        calls = [c for c in self.calls(start) if c.first < end and c.answered]
        calls = [c for c in calls if (c.rank in ranks if ranks else c.rank not in self.hit)]
        for kind, name in ((SMALL, "small"), (BLOCK, "block")):
            if not (some := [c for c in calls if c.kind == kind]):
                continue
            stalls = {(c.rank, c.first): (c.ended or self.now() * 1e6) - c.first for c in some}
            times = numpy.array(list(stalls.values())) / 1e6
            out[name] = {
                "calls": len(times),
                "stall": round(times.max(), 2),
                "p50_ms": round(numpy.percentile(times, 50) * 1000, 1),
                "p99_ms": round(numpy.percentile(times, 99) * 1000, 1),
                "errors": dict(
                    collections.Counter(
                        NAMES.get(c.said, c.said) for c in some if c.said > CONFLICT
                    )
                ),
                "over_2s": sum(
                    c.answered - c.began - c.starved > 2e6 for c in some if c.op <= PUT_IF
                ),
            }
        return out

    def logged(self, pattern="", since=0):
        """The job's own log, as (time, text)."""
        found = []
        for stamp, text in re.findall(
            r"^holdfast: (\S+)Z rank \d+ on \S+ (.*)$", self.events(), re.M
        ):
            at = datetime.fromisoformat(stamp).replace(tzinfo=timezone.utc).timestamp() - self.wall
            if at >= since and re.search(pattern, text):
                found.append((at, text))
        return found

    def suspensions(self, since=0):
        """(time, node, reason) for each node that the log calls suspended."""
        found = []
        for at, text in self.logged("suspended", since):
            for reason, who in re.findall(r"now suspended ?([^:;]*): ([^;]*)", text):
                nodes = [int(n) for n in re.findall(r"\bn(\d+)", who)]
                nodes += self.domain(*map(int, re.findall(r"domain d(\d+)", who)))
                found += [(at, node, reason) for node in set(nodes)]
        return found

    def absences(self, since=0):
        """(node, seconds) for each time that the log has a node, or one of its ranks, suspended."""
        backs, found = self.logged("back up", since), []
        for at, node, _ in self.suspensions(since):
            named = rf"back up: [^;]*(\bn{node}\b|domain d{node % self.domains}\b)"
            back = next((t for t, text in backs if t >= at and re.search(named, text)), self.now())
            found.append((node, round(back - at, 1)))
        return found

    def audit(self, patience=3):
        """Reads every key, checks the whole record, and gives the keys that could not be read."""
        threads = 1 if not self.states or self.states[-1][1][0] in ("safe", "degraded") else 8
        unread = [
            self.walk(AUDIT, keys, 0, patience, threads=threads)
            for keys in (self.small, self.blocks)
        ]
        calls = self.calls()
        say(
            f"{len(calls)} calls recorded, faults {dict(self.faults)}, unread small keys and blocks {unread}"
        )
        check_answers(wrong_answers(calls)[:5])
        return unread

    def kill_all(self):
        if keep := option("log", ""):
            with open(keep, "w") as file:
                file.write(self.events())
        for process in self.all:
            process.process.kill()
        super(Lab, self).kill_all()


run = Recorded.play
