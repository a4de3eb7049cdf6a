"""The checks of arrays, checkpoints, barriers, ledgers and a snapshot's instant."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterator

from linear import Search, Step
from meaning import settled, show
from record import NEVER, Call, Record

OPS = (
    *("put_array", "get_array", "barrier", "ledger", "claim", "finish", "result"),
    *("latest", "put_part", "get_parts", "save", "resume"),
)


def _by_key(record: Record, *ops: str) -> dict[str, list[Call]]:
    keys = defaultdict(list)
    for call in record.calls:
        if call.op in ops:
            keys[call.key].append(call)
    return keys


def whole_arrays(record: Record) -> Iterator[str]:
    """A reader finds all of one array, and never an older one."""
    for key, calls in _by_key(record, "put_array", "get_array").items():
        steps = []
        for call in calls:
            if call.op == "put_array":
                end = call.end if call.status == "ok" else NEVER
                steps.append(Step(call.begin, end, writes=True, value=call.sent, text=show(call)))
            elif call.status in ("ok", "none"):
                steps.append(Step(call.begin, call.end, among=(call.seen,), text=show(call)))
        if not (search := Search(steps)).run():
            yield f"{key}: {search.obstacle()}"


def one_list(record: Record) -> Iterator[str]:
    """All get the same list. It has only ranks that had arrived, and all that were never hurt."""
    ranks = {process.name: process.rank for process in record.processes}
    hurt = {p.rank for p in record.processes if p.pauses or p.killed_at < NEVER or p.rank < 0}
    for name, calls in _by_key(record, "barrier").items():
        if passed := [call for call in calls if call.status == "ok"]:
            opened = min(call.end for call in passed)
            arrived = {ranks[call.process] for call in calls if call.begin < opened}
            lists = {tuple(call.ranks) for call in passed}
            if len(lists) > 1 or not set(ranks.values()) - hurt <= set(min(lists)) <= arrived:
                yield f"{name} gave {sorted(lists)}, when {sorted(arrived)} had arrived"


def finished_once(record: Record) -> Iterator[str]:
    """One claim of each task wins, and its result is there once the ledger has ended."""
    for task, calls in _by_key(record, "finish", "result").items():
        finishes = [call for call in calls if call.op == "finish"]
        winners = [call.sent for call in finishes if call.status == "ok" and call.number]
        possible = winners or [call.sent for call in finishes if call.status != "ok"]
        found = {c.seen for c in calls if c.op == "result" and c.status in ("ok", "none")}
        if len(winners) > 1 or len(found) > 1 or not found <= set(possible):
            yield f"{task} was won by {winners}, and its result is {found}"


def unmixed(record: Record) -> Iterator[str]:
    """A step's parts are of one run, and a step that one run has put whole is never lost."""
    calls = _by_key(record, "latest", "put_part", "get_parts")["model"]
    puts = defaultdict(list)
    for call in calls:
        if call.op == "put_part" and call.status == "ok":
            run, step, _ = str(call.sent).split()
            puts[run, int(step)].append(call)
    whole = [
        (max(call.end for call in parts), step)
        for (_, step), parts in puts.items()
        if len({call.sent for call in parts}) == parts[0].amount
    ]
    for call in (call for call in calls if call.status == "ok"):
        if call.op == "latest":
            if call.number < (due := max((s for end, s in whole if end < call.begin), default=0)):
                yield f"{show(call)}, though step {due} was whole"
        elif call.op == "get_parts" and call.keys and all(call.keys):
            run = call.keys[0].split()[0]
            if call.keys != [f"{run} {call.given} {part}" for part in range(len(call.keys))]:
                yield f"{show(call)} found {call.keys}"


def right_resume(record: Record) -> Iterator[str]:
    """A model of one part resumes from its last acknowledged save, or from one that began later."""
    for calls in _by_key(record, "save", "resume").values():
        saves = [call for call in calls if call.op == "save"]
        for resume in (call for call in calls if call.op == "resume" and call.status == "ok"):
            done = (s for s in saves if s.status == "ok" and s.end < resume.begin)
            last = max(done, key=lambda save: save.end, default=Call("save", end=0))
            later = [s for s in saves if s.end > last.end and s.begin < resume.end]
            if (resume.number, resume.seen) not in {(s.given, s.sent) for s in [last, *later]}:
                yield f"{show(resume)}, after {show(last)}"


def one_instant(record: Record) -> Iterator[str]:
    """A snapshot that has a write has every write that was acknowledged before that one began."""
    writes = [call for call in settled(record.calls) if call.sent and call.op in ("put", "put_if")]
    by_value = {call.sent: call for call in writes}
    erasable = {call.key for call in record.calls if call.op in ("erase", "erase_if")}
    for path, calls in _by_key(record, "snapshot", "contents").items():
        snapshot, *later = sorted(calls, key=lambda call: call.begin)
        for contents in (call for call in later if call.op == "contents"):
            had = []
            for key, (value, _) in contents.items.items():
                if value in by_value and by_value[value].key == key:
                    had.append(by_value[value])
                elif not key.startswith("count/"):
                    yield f"{path} has {value} under {key}, which nobody wrote"
            newest = max([snapshot, *had], key=lambda call: call.begin)
            if contents.status != "ok" or newest.begin > snapshot.end:
                yield f"{show(contents)} has {show(newest)}, after {show(snapshot)}"
            for write in (w for w in writes if w.status == "ok" and w.end < newest.begin):
                if write.key not in contents.items and write.key in erasable:
                    continue
                if contents.items.get(write.key, ("", 0))[1] < write.version:
                    yield f"{path} has {show(newest)} but not {show(write)}"


ALL = (whole_arrays, one_list, finished_once, unmixed, right_resume, one_instant)
