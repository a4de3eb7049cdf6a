"""What each answer claims about its key, according to the public header."""

from __future__ import annotations

from collections import defaultdict
from dataclasses import replace

from linear import Step
from record import NEVER, READS, WRITES, Call
from values import name_of_part, value_named

UNDECIDED = ("open", "unknown")
ANSWERED = ("ok", "none", "conflict")


def show(call: Call) -> str:
    facts = {k: getattr(call, k) for k in ("sent", "given", "seen", "version", "number", "message")}
    details = "".join(f" {k}={v}" for k, v in facts.items() if v)
    return (
        f"{call.process}#{call.id} {call.op}({call.key}) {call.status}{details}"
        f" [{call.begin:.4f}, {call.end:.4f}]"
    )


def settled(calls: list[Call]) -> list[Call]:
    """The calls, with each Unknown write given the result and the end of its settle."""
    results = {
        (call.process, call.about): call
        for call in calls
        if call.op == "settle" and call.status in (*ANSWERED, "cancelled", "full")
    }

    def resolve(call: Call) -> Call:
        if call.status == "interrupted":
            return replace(call, status="open", end=NEVER)
        if call.status != "unknown" or call.op not in WRITES:
            return call
        if (last := results.get((call.process, call.id))) is None:
            return replace(call, end=NEVER)
        version = last.number if call.sent and last.status == "ok" else last.version
        number = last.number if call.op == "add" else 0
        return replace(call, end=last.end, status=last.status, version=version, number=number)

    return [resolve(call) for call in calls]


def _as_whole_read(read: Call, calls: list[Call]) -> Call:
    """A get_range has seen the value that has those bytes, if a write of its version can have."""
    for write in calls:
        if (
            write.process
            and write.sent
            and (write.version == read.version or write.status in UNDECIDED)
        ):
            part = value_named(write.sent)[read.offset :][: read.amount]
            if write.status != "conflict" and name_of_part(part) == read.seen:
                return replace(read, seen=write.sent)
    return read


def by_key(calls: list[Call]) -> dict[str, list[Call]]:
    """Each key's settled calls. A scan tells about every key with its prefix, listed or not."""
    keys: dict[str, list[Call]] = defaultdict(list)
    scans: dict[str, list[Call]] = defaultdict(list)
    for call in settled(calls):
        if call.op in WRITES or call.op in READS:
            keys[call.key].append(call)
        elif call.op == "scan" and call.status == "ok":
            scans[call.key].append(call)
    for each in keys.values():
        each[:] = [_as_whole_read(c, each) if c.op == "get_range" and c.seen else c for c in each]
    strays = {key for each in scans.values() for scan in each for key in scan.keys}
    arrays = {call.key for call in calls if call.op == "put_array"}  # They have their own check.
    for prefix, each in scans.items():
        covered = [key for key in (strays - arrays) | set(keys) if key.startswith(prefix)]
        for scan in each:
            listed = set(scan.keys)
            for key in covered:
                status = "ok" if key in listed else "none"
                keys[key].append(
                    Call("listed", key, scan.begin, scan.end, status, scan.process, scan.id)
                )
    return keys


def value_of(call: Call) -> str | None:
    """The value that an OK call says goes with its version."""
    return call.sent or call.seen if call.status == "ok" else None


def steps_of(calls: list[Call]) -> list[Step]:
    """One key's calls as steps. Refused and cancelled calls claim nothing, and did nothing."""
    values = {call.version: value_of(call) for call in calls if value_of(call)}
    versions = {value: version for version, value in values.items()}
    steps = []
    for call in calls:
        if call.status in ANSWERED or (call.status in UNDECIDED and call.op in WRITES):
            step = _step_of(call, values, versions.get(call.sent, NEVER))
            steps.append(step)
    return steps


def _step_of(call: Call, values: dict[int, str | None], hint: float) -> Step:
    step = Step(call.begin, call.end, text=show(call))
    if call.status == "conflict":
        # The version that it reports can only add a demand to the one that is made by value.
        if call.version in values or call.version == 0:
            return replace(step, among=(values.get(call.version),), outside=(call.expected,))
        return replace(step, outside=(call.expected, None))
    if call.status == "none":
        among = (None, call.expected) if call.op == "wait" and call.expected else (None,)
        return replace(step, among=among, outside=(None,) if call.op == "erase_if" else ())
    if call.op == "listed":
        return replace(step, outside=(None,))
    if call.op in READS:
        return replace(step, among=(call.seen,), outside=(call.expected,))
    if call.op == "add":
        if call.status != "ok":
            return replace(step, writes=True, amount=call.amount)
        return replace(step, writes=True, amount=call.amount, value=str(call.number), hint=0)
    if call.op == "erase":
        return replace(step, writes=True, outside=(None,))
    if call.op == "erase_if":
        return replace(step, writes=True, among=(call.expected,), hint=call.given)
    among_if = (call.expected,) if call.op == "put_if" else None
    return replace(step, writes=True, among=among_if, value=call.sent, hint=hint)
