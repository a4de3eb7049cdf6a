"""Checks a record of calls. Each check yields the promises that it finds broken."""

import bisect
import itertools
import zlib
from collections import defaultdict

import contents


def grouped(calls, *names):
    groups = defaultdict(list)
    for call in calls:
        groups[tuple(call[name] for name in names)].append(call)
    return groups


def of(calls, kind, status="ok"):
    return [call for call in calls if call["kind"] == kind and call["status"] == status]


def errors(calls):
    """Clients whose names begin with "patient" have `retry_for`, which outlasts every fault."""
    for call in calls:
        allowed = ["ok", "begun"]
        if not call["who"].startswith("patient") and call["kind"] not in ("thread", "part"):
            allowed += ["Unavailable", "Unknown"]
        if call["status"] not in allowed:
            yield f"{call['kind']} ended {call['status']}", call


def excerpts(calls):
    """Also tells each read by version which stamp it saw."""
    puts = of(calls, "put") + of(calls, "put_array")
    stamps = {(put["key"], put["version"]): put["writes"] for put in puts}
    newest = {put["key"]: put for put in puts}
    for call in of(calls, "stat") + of(calls, "range"):
        key, version = call["key"], call["version"]
        if version > newest[key]["version"]:  # The put that was under way when the job ended.
            stamps[key, version] = newest[key]["writes"] + 1
        call["saw"] = stamp = stamps.get((key, version), 0)
        if not version:
            continue
        if call["kind"] == "stat":
            right = contents.array(stamp)
            is_right = (call["size"], tuple(call["shape"])) == (right.nbytes, right.shape)
        else:
            whole = contents.value(stamp)
            right = whole[call["offset"] :][: call["size"]]
            is_right = (call["whole"], call["crc"]) == (len(whole), zlib.crc32(right))
        if not (stamp and is_right):
            yield "an answer is not that of its version", call


def whole_steps(calls):
    """A step is a write that begins with its last part, and ends once all are stored."""
    for status in "begun", "ok":
        for (life, step), parts in grouped(of(calls, "part", status), "life", "step").items():
            if len(parts) == contents.parts_in(life):
                last = max(parts, key=lambda part: part.get("ended", part["began"]))
                yield {**last, "writes": step}


def freshness(calls):
    """Each key's stamps only rise. So a read sees at least what any call before it saw or wrote."""
    for same in grouped([*calls, *whole_steps(calls)], "key").values():
        done = [call for call in same if call["status"] == "ok"]
        known = sorted((call["ended"], call.get("saw", call.get("writes", 0))) for call in done)
        floors = [0, *itertools.accumulate((stamp for _, stamp in known), max)]
        writes = grouped((call for call in same if "writes" in call), "writes")
        for read in (call for call in done if "saw" in call):
            if read["saw"] < floors[bisect.bisect(known, (read["began"],))]:
                yield "a read is stale", read
            if read["saw"] and all(w["began"] > read["ended"] for w in writes[read["saw"],]):
                yield "a read saw what nobody had written", read


def lives(calls):
    for reads in grouped(of(calls, "step"), "step").values():
        if len({life for read in reads for life in read["lives"]}) > 1:
            yield "a step mixes lives", reads
    for resumes in grouped(of(calls, "resume"), "life").values():
        if len({resume["saw"] for resume in resumes}) > 1:
            yield "one life resumed from two steps", resumes


def log(calls):
    appends, followed = of(calls, "append"), of(calls, "follow")
    if [call["position"] for call in followed] != list(range(len(followed))):
        yield "the follower saw a gap or a repeat", None
    pairs = {(call["position"], call["record"]) for call in appends + followed}
    for read in of(calls, "log"):
        pairs |= set(map(tuple, read["records"]))
        if any(a["ended"] < read["began"] and a["position"] >= read["end"] for a in appends):
            yield "a snapshot lacks an acknowledged record", read["who"]
    if not len(pairs) == len(dict(pairs)) == len({record for _, record in pairs}):
        yield "a position has two records, or a record two positions", None


def results(calls):
    finishes = grouped(of(calls, "finish"), "key")
    for read in of(calls, "results"):
        got = dict(read["results"])
        if sorted(got) != [task for task, _ in read["results"]]:
            yield "results are repeated or out of order", read
        for finish in finishes[read["key"],]:
            if finish["task"] not in got and finish["ended"] < read["began"]:
                yield "a finished task's result is left out", finish
            if finish["task"] in got and finish["won"] and got[finish["task"]] != finish["who"]:
                yield "a result is not the winner's", finish


def broken_promises(calls):
    checks = errors, excerpts, freshness, lives, log, results
    return [broken for check in checks for broken in check(calls)]
