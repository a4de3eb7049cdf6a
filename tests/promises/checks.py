"""One check for each promise. Each yields the breaches that it finds in a record."""

from __future__ import annotations

import bisect
import signal
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from functools import cached_property
from itertools import accumulate

import ensemble_checks
from linear import Search
from meaning import ANSWERED, UNDECIDED, by_key, settled, show, steps_of, value_of
from record import NEVER, READS, WRITES, Call, Record

CALL_SECONDS = 2.0
GUEST_SECONDS = 0.3  # What the manual gives a guest beyond the time that it asked for.
RECOVERY_SECONDS = 30.0
CLOSE_SECONDS = 45.0
WAKING_SECONDS = 0.1
# Beyond the budget, the manual allows this and a tenth of the data.
MEMORY_SLACK = 200 << 20
MOST_MEMORY_SLACK = 384 << 20  # No scenario stores as much as a large budget allows.
UNTIMED: tuple[str, ...] = (
    "scan",
    "snapshot",
    "loaded",
    "erase_prefix",
    "close",
    "leave",
    "contents",
)
UNTIMED += ensemble_checks.OPS
Breaches = Iterator[str]


class Checks:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.calls = record.calls
        self._pauses = {process.name: process.pauses for process in record.processes}
        self._left_behind = {process.name for process in record.processes if process.left_behind}

    @cached_property
    def keys(self) -> dict[str, list[Call]]:
        return by_key(self.calls)

    @cached_property
    def _written(self) -> dict[tuple[str, int], str]:
        return {(call.process, call.id): call.key for call in self.calls if call.op in WRITES}

    def _key_of(self, call: Call) -> str:
        return self._written.get((call.process, call.about), call.key)

    def saved(self) -> Breaches:
        """A key that had one write, which was acknowledged, has that value ever after."""
        for calls in self.keys.values():
            writes = [call for call in calls if call.op in WRITES]
            if len(writes) == 1 and writes[0].op == "put" and writes[0].status == "ok":
                for read in calls:
                    is_later = read.op == "get" and read.begin > writes[0].end
                    if is_later and read.status in ANSWERED and read.seen != writes[0].sent:
                        yield f"{show(writes[0])} is lost: {show(read)}"

    def audited(self) -> Breaches:
        """Every key that anyone wrote is read at the end, so that no loss can go unseen."""
        for key, calls in self.keys.items() if self.record.must_recover else ():
            reads = [c for c in calls if c.op == "get" and c.phase == "audit"]
            is_read = any(read.status in ANSWERED for read in reads)
            if not is_read and any(call.op in WRITES for call in calls):
                yield f"{key} could not be read at the end, in {len(reads)} tries"

    def linearizable(self) -> Breaches:
        for key, calls in self.keys.items():
            search = Search(steps_of(calls))
            if not (verdict := search.run()):
                kind = "has no order" if verdict is False else "is undecided"
                yield f"{key} {kind}: {search.obstacle()}"

    def versions(self) -> Breaches:
        """A version is above 0, names one value, and never falls."""
        for key, calls in self.keys.items():
            known = sorted((call for call in calls if value_of(call)), key=lambda call: call.end)
            pairs = {(call.version, value_of(call)) for call in known}
            if not len(pairs) == len(dict(pairs)) == len({value for _, value in pairs}):
                yield f"{key}: a version has two values, or a value two versions"
            ends = [call.end for call in known]
            highest: list[int] = list(accumulate((c.version for c in known), max, initial=0))
            for call in known:
                floor = highest[bisect.bisect_left(ends, call.begin)]
                must_rise = call.op in WRITES
                if call.version < floor + must_rise or call.version <= call.given:
                    yield f"{show(call)} comes after version {max(floor, call.given)}"

    def one_winner(self) -> Breaches:
        for key, calls in self.keys.items():
            erasable = any(call.op.startswith("erase") for call in calls)
            races = defaultdict(list)
            for call in calls:
                if call.op in ("put_if", "erase_if") and (call.given or not erasable):
                    races[call.given].append(call)
            only_racers = all(call.op == "put_if" for call in calls if call.op in WRITES)
            for given, racers in races.items():
                statuses = Counter(call.status for call in racers)
                may_have_won = statuses["ok"] + sum(statuses[name] for name in UNDECIDED)
                if statuses["ok"] > 1 or (only_racers and statuses["conflict"] > 0 == may_have_won):
                    yield f"{key} at version {given}: {statuses['ok']} winners of {len(racers)}"

    def refusals(self) -> Breaches:
        """A write that was refused, or settled as never, is not seen before it is repeated."""
        for calls in self.keys.values():
            refused = {c.sent: c for c in calls if c.sent and c.status not in ("ok", *UNDECIDED)}
            repeats = {c.sent: c.begin for c in calls if c.status in ("ok", *UNDECIDED)}
            for read in calls:
                if read.seen in refused and read.end <= repeats.get(read.seen, NEVER):
                    yield f"{show(refused[read.seen])} happened: {show(read)}"

    def fenced(self) -> Breaches:
        """A member's process changes nothing once its successor has resumed."""
        replaced = {process.name: process.replaced_at for process in self.record.processes}
        for call in settled(self.calls):
            is_late = call.begin > replaced.get(call.process, NEVER)
            if is_late and call.op in (*WRITES, "save") and call.status == "ok":
                yield f"{show(call)}, though it was replaced at {replaced[call.process]:.4f}"

    def intact(self) -> Breaches:
        for key, calls in self.keys.items():
            written = {call.sent for call in calls}
            if all(call.op != "add" for call in calls):
                for read in calls:
                    if read.seen is not None and read.seen not in written:
                        yield f"nobody wrote to {key} what {show(read)} found"

    def settles(self) -> Breaches:
        """Once the job is well again, a live process learns what became of its writes."""
        gone = {p.name for p in self.record.processes if p.killed_at < NEVER or p.left_behind}
        for call in settled(self.calls) if self.record.must_recover else ():
            is_excused = call.process in gone or call.key in self.record.lost
            if call.op in WRITES and call.status == "unknown" and not is_excused:
                yield f"{show(call)} was never settled"

    def scans(self) -> Breaches:
        """Which keys a scan lists is part of `linearizable`."""
        for scan in (call for call in self.calls if call.op == "scan"):
            for key, times in Counter(scan.keys).items():
                if times > 1 or not key.startswith(scan.key):
                    yield f"{show(scan)} lists {key} {times} times"

    def wakes(self) -> Breaches:
        """A long wait ends with the value, within 2 s of the put that it waits for."""
        for key, calls in self.keys.items():
            if key.startswith("go/"):
                puts = (call.end for call in calls if call.op == "put" and call.status == "ok")
                due = min(puts, default=NEVER) + CALL_SECONDS
                for wait in (call for call in calls if call.op == "wait" and call.end < NEVER):
                    if wait.status != "ok" or wait.end > due:
                        yield f"{show(wait)} was due by {due:.4f}"

    def running_time(self, call: Call, end: float) -> float:
        """The call's length, less the time for which its own process was stopped."""
        pauses = self._pauses.get(call.process, [])
        stopped = sum(max(0, min(end, until) - max(call.begin, since)) for since, until in pauses)
        return end - call.begin - stopped

    def prompt(self) -> Breaches:
        killed = {process.name: process.killed_at for process in self.record.processes}
        for call in self.calls:
            if call.op not in UNTIMED:
                end = min(call.end, killed.get(call.process, NEVER))
                limit = CALL_SECONDS
                if call.timeout > CALL_SECONDS or self.record.retry_for:
                    limit = call.timeout + self.record.retry_for + GUEST_SECONDS + WAKING_SECONDS
                if (took := self.running_time(call, end)) > limit:
                    yield f"{show(call)} took {took:.3f} s"

    def patient(self) -> Breaches:
        """With `retry_for`, a call fails only when that time is up."""
        for call in self.calls:
            is_early = call.end - call.begin < self.record.retry_for - 1
            is_lost = call.status == "unknown" and self._key_of(call) in self.record.lost
            if call.status in ("unavailable", "unknown") and is_early and not is_lost:
                yield show(call)

    def ensembles(self) -> Breaches:
        for check in ensemble_checks.ALL:
            yield from (f"{check.__name__}: {breach}" for breach in check(self.record))

    def explicit(self) -> Breaches:
        """Calls end only in the ways that the header allows for good arguments."""
        for call in self.calls:
            allowed = {"open", "ok", "none", "unavailable"}
            if call.op in WRITES or call.op == "settle":
                allowed |= {"unknown", "full"}
            if call.op in ("put_if", "erase_if", "settle"):
                allowed |= {"conflict", "cancelled"}
            if call.op in ("erase", "erase_if"):
                allowed.remove("full")
            if call.key.startswith("careless/"):
                allowed.add("interrupted")
            if call.process in self._left_behind:
                allowed.add("closed")
            if call.op in ("put_part", "barrier"):
                allowed.add("conflict" if call.op == "put_part" else "timeout")
            if call.op == "save" and call.process in self._left_behind:
                allowed.add("conflict")
            if self.record.may_lose:
                allowed.add("lost")
            if self._key_of(call) in self.record.lost:
                allowed.add("invalidargument" if call.op == "settle" else "lost")
            if call.op == "too_many":
                allowed = {"invalidargument"}
            if call.op == "settle":
                allowed.remove("unavailable")
            # To return within 2 s, a wait of 2 s has to give up a little sooner.
            least = call.timeout if call.timeout > CALL_SECONDS else min(call.timeout, 1.8)
            is_early = call.op == "wait" and call.end - call.begin < least - 0.002
            if call.status not in allowed or (is_early and call.status == "none"):
                yield show(call)

    def recovery_times(self) -> list[float]:
        """For each blow, how long it took until every probe key had been written and read."""
        probes = [calls for key, calls in self.keys.items() if key.startswith("probe/")]

        def first(calls: list[Call], op: str, blow: float) -> float:
            good = (c.end for c in calls if c.op == op and c.status == "ok" and c.begin >= blow)
            return min(good, default=NEVER) - blow

        return [
            max(
                (first(calls, op, blow) for calls in probes for op in ("put", "get")), default=NEVER
            )
            for blow in self.record.blows
        ]

    def recovers(self) -> Breaches:
        for blow, took in zip(self.record.blows, self.recovery_times()):
            if took > RECOVERY_SECONDS:
                yield f"after the fault at {blow:.3f}, some key was unusable for {took:.1f} s"

    def down_ranks(self) -> Breaches:
        latest = {process.rank: process for process in self.record.processes if process.rank >= 0}
        for call in self.calls if self.record.must_recover else ():
            if call.op == "down_ranks":
                dead = [rank for rank, life in latest.items() if life.killed_at < call.begin]
                if missing := [rank for rank in dead if rank not in call.ranks]:
                    yield f"{show(call)} does not list the dead ranks {missing}"

    def closes(self) -> Breaches:
        """Close waits for every rank that is up, and then ends well."""
        closes = [call for call in self.calls if call.op == "close"]
        for call in closes:
            if call.process in self._left_behind and call.end > call.begin + CLOSE_SECONDS:
                yield f"{show(call)} hangs, though the job is gone"
        staying = {p.name for p in self.record.processes if p.killed_at == NEVER and p.rank >= 0}
        closes = [call for call in closes if call.process in staying - self._left_behind]
        last = max((call.begin for call in closes), default=0)
        for call in closes:
            if call.status != "ok" or not last < call.end < last + CLOSE_SECONDS:
                yield f"{show(call)}, and the last rank began to close at {last:.4f}"

    def good_guest(self) -> Breaches:
        for process in self.record.processes:
            expected = -signal.SIGKILL if process.killed_at < NEVER else process.ordered_exit_code
            if process.exit_code != expected or process.stdout_bytes:
                yield f"{process.name}: exit {process.exit_code}, stdout {process.stdout_bytes} B"

    def bounded(self) -> Breaches:
        budget = self.record.memory_budget
        for process in self.record.processes:
            grown = process.memory_peak - process.memory_at_open
            if grown > budget + min(budget // 10 + MEMORY_SLACK, MOST_MEMORY_SLACK):
                yield f"{process.name} grew by {grown >> 20} MiB on a budget of {budget >> 20} MiB"

    def progress(self) -> Breaches:
        """A store that refuses everything must not pass."""
        done = {call.op in WRITES for call in self.calls if call.status == "ok" and call.key}
        if len(done) < 2 or not any(call.op in READS and call.seen for call in self.calls):
            yield "no write or no read succeeded"


ALL: dict[str, Callable[[Checks], Breaches]] = {
    check.__name__: check
    for check in (
        Checks.saved,
        Checks.audited,
        Checks.linearizable,
        Checks.versions,
        Checks.one_winner,
        Checks.refusals,
        Checks.fenced,
        Checks.intact,
        Checks.settles,
        Checks.scans,
        Checks.wakes,
        Checks.prompt,
        Checks.patient,
        Checks.ensembles,
        Checks.explicit,
        Checks.recovers,
        Checks.down_ranks,
        Checks.closes,
        Checks.good_guest,
        Checks.bounded,
        Checks.progress,
    )
}
