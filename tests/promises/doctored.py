"""Shows that each check can fail, and compares the search with one that tries every order."""

from __future__ import annotations

import itertools
import json
import random
import tempfile
import unittest
from collections.abc import Callable, Sequence
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import checks
from batch import Run, Start
from linear import Search, State, Step
from record import MIB, NEVER, Call, Process, Record
from scenarios.launchers import ONLY_FROZEN, WORKERS, Campaign
from trial import Trial
from values import make_value, name_of, name_of_part


def honest() -> Record:
    """A small job that kept every promise. A call's id is the second in which it began."""
    saved = {"cold": ("c", 1), "hot": ("b", 2), "race": ("r", 1), "probe/0": ("p", 1)}
    saved["go/0"] = ("w", 1)
    rows: list[tuple[str, str, str, dict[str, Any]]] = [
        ("put", "cold", "ok", dict(sent="c", version=1)),
        ("put", "hot", "ok", dict(sent="a", version=1)),
        ("put_if", "hot", "ok", dict(sent="b", given=1, expected="a", version=2)),
        ("put_if", "hot", "conflict", dict(sent="x", given=1, expected="a", version=2)),
        ("get", "hot", "ok", dict(seen="b", version=2)),
        ("put", "hot", "unavailable", dict(sent="y")),
        ("put", "hot", "unknown", dict(sent="z")),
        ("settle", "", "cancelled", dict(about=6)),
        ("wait", "hot", "none", dict(given=2, expected="b", timeout=0.4)),
        ("add", "count", "ok", dict(amount=5, number=5)),
        ("add", "count", "ok", dict(amount=2, number=7)),
        ("put_if", "race", "ok", dict(sent="r", version=1)),
        ("put_if", "race", "conflict", dict(sent="s", version=1)),
        ("put", "gone", "ok", dict(sent="g", version=1)),
        ("erase", "gone", "ok", {}),
        ("put", "probe/0", "ok", dict(sent="p", version=1)),
        ("get", "probe/0", "ok", dict(seen="p", version=1, phase="audit")),
        ("get", "cold", "ok", dict(seen="c", version=1, phase="audit")),
        ("get", "hot", "ok", dict(seen="b", version=2, phase="audit")),
        ("get", "count", "ok", dict(seen="7", version=2, phase="audit")),
        ("get", "race", "ok", dict(seen="r", version=1, phase="audit")),
        ("get", "gone", "none", dict(phase="audit")),
        ("scan", "", "ok", dict(keys=["cold", "hot", "count", "race", "probe/0"])),
        ("down_ranks", "", "ok", dict(ranks=[1])),
        ("loaded", "cold", "ok", dict(seen="c", version=1)),
        ("close", "", "ok", {}),
        ("put", "go/0", "ok", dict(sent="w", version=1)),
        ("wait", "go/0", "ok", dict(seen="w", version=1, timeout=60)),
        ("get", "go/0", "ok", dict(seen="w", version=1, phase="audit")),
        ("put_array", "array", "ok", dict(sent="A")),
        ("put_array", "array", "ok", dict(sent="B")),
        ("get_array", "array", "ok", dict(seen="B")),
        ("barrier", "all", "ok", dict(ranks=[0])),
        ("barrier", "all", "ok", dict(ranks=[0])),
        ("finish", "task", "ok", dict(sent="F", number=1)),
        ("finish", "task", "ok", dict(sent="G")),
        ("result", "task", "ok", dict(seen="F")),
        ("put_part", "model", "ok", dict(sent="7 1 0", amount=2)),
        ("put_part", "model", "ok", dict(sent="7 1 1", amount=2)),
        ("latest", "model", "ok", dict(number=1)),
        ("get_parts", "model", "ok", dict(given=1, keys=["7 1 0", "7 1 1"])),
        ("snapshot", "saved", "ok", {}),
        ("contents", "saved", "ok", dict(items=saved)),
        ("save", "member", "ok", dict(given=1, sent="S")),
        ("save", "member", "ok", dict(given=2, sent="T")),
        ("resume", "member", "ok", dict(number=2, seen="T")),
        ("put", "slow", "unavailable", dict(sent="u")),
        ("get", "slow", "none", {}),
        ("put", "slow", "ok", dict(sent="u", version=1)),
        ("get", "slow", "ok", dict(seen="u", version=1, phase="audit")),
    ]
    calls = [
        Call(op, key, second, second + 0.5, status, "lives", second, **rest)
        for second, (op, key, status, rest) in enumerate(rows)
    ]
    processes = [Process("lives", 0, exit_code=0), Process("dies", 1, killed_at=14, exit_code=-9)]
    return Record(calls, processes, blows=[14], memory_budget=64 * MIB)


Forgery = Callable[[Record], object]


def call(id: int, **fields: Any) -> Forgery:
    return lambda record: vars(record.calls[id]).update(fields)


def process(**fields: Any) -> Forgery:
    return lambda record: vars(record.processes[0]).update(fields)


def everything_refused(record: Record) -> None:
    for each in record.calls:
        each.status = "unavailable"


def barrier_lists(*ranks: int) -> Forgery:
    return lambda record: [call(id, ranks=list(ranks))(record) for id in (32, 33)]


def two_instants(record: Record) -> None:
    """The snapshot spans two puts, and has only the later."""
    record.calls[41].begin = 14
    del record.calls[42].items["probe/0"]


def another_key_lost(record: Record) -> None:
    record.lost = {"elsewhere"}
    record.calls[5].status = "lost"


def overrun(record: Record) -> None:
    record.retry_for = 3
    record.calls[5].end = record.calls[5].begin + 3.5


FORGERIES: dict[str, tuple[str, Forgery]] = {
    "an acknowledged put is gone": ("saved", call(17, status="none", seen=None, version=0)),
    "a key stays unreadable": ("audited", call(17, status="unavailable", seen=None)),
    "an old value": ("linearizable", call(4, seen="a", version=1)),
    "an old value under the new version": ("linearizable", call(4, seen="a")),
    "a false not-found": ("linearizable", call(4, status="none", seen=None, version=0)),
    "an erased key returns": ("linearizable", call(21, status="ok", seen="g", version=1)),
    "an erase misses its key": ("linearizable", call(14, status="none")),
    "an add counts twice": ("linearizable", call(10, number=9)),
    "an add is lost": ("linearizable", call(10, number=2)),
    "a false conflict": ("linearizable", call(3, given=2, expected="b")),
    "a conflict with an old version": ("linearizable", call(3, version=1)),
    "a wait misses a newer value": ("linearizable", call(8, given=1, expected="a")),
    "a wait returns too old a value": ("linearizable", call(8, status="ok", seen="b", version=2)),
    "a scan misses a key": ("linearizable", lambda record: record.calls[22].keys.remove("hot")),
    "a scan lists an erased key": ("linearizable", lambda r: r.calls[22].keys.append("gone")),
    "a scan invents a key": ("linearizable", lambda record: record.calls[22].keys.append("new")),
    "a snapshot lacks a put": ("linearizable", call(24, status="none", seen=None, version=0)),
    "a version repeats": ("versions", call(2, version=1)),
    "a version is 0": ("versions", call(13, version=0)),
    "a version falls": ("versions", call(1, version=3)),
    "two winners": ("one_winner", call(3, status="ok", version=3)),
    "two creators": ("one_winner", call(12, status="ok", version=2)),
    "no winner": ("one_winner", call(11, status="conflict")),
    "an unavailable write happens": ("refusals", call(18, seen="y", version=3)),
    "a cancelled write happens": ("refusals", call(18, seen="z", version=3)),
    "an upload shows before its repeat": ("refusals", call(47, status="ok", seen="u", version=1)),
    "a replaced member writes": ("fenced", process(replaced_at=47)),
    "a damaged value": ("intact", call(17, seen="c!")),
    "unknown for ever": ("settles", call(7, status="unknown")),
    "a rank's ticket is forgotten": ("explicit", call(7, status="invalidargument")),
    "a settle is turned away": ("explicit", call(7, status="unavailable")),
    "a scan repeats a key": ("scans", lambda record: record.calls[22].keys.append("hot")),
    "a scan ignores its prefix": ("scans", call(22, key="co")),
    "a wait wakes late": ("wakes", call(27, end=29)),
    "a wait does not survive": ("wakes", call(27, status="unavailable", seen=None)),
    "a wait outlasts its timeout": ("prompt", call(27, end=87.5)),
    "a slow call": ("prompt", call(5, end=7.001)),
    "a call that never returns": ("prompt", call(5, status="open", end=NEVER)),
    "an error out of place": ("explicit", call(4, status="closed")),
    "an erase finds no room": ("explicit", call(14, status="full")),
    "a wait gives up early": ("explicit", call(8, timeout=1.0)),
    "writable too late": ("recovers", call(15, begin=44, end=44.1)),
    "never readable": ("recovers", call(16, status="unavailable")),
    "a dead rank is not listed": ("down_ranks", call(23, ranks=[])),
    "close fails": ("closes", call(25, status="timeout")),
    "close does not wait": ("closes", call(23, op="close")),
    "a key is Lost in a job that lost none": ("explicit", call(5, status="lost")),
    "a key is Lost beside the one that was": ("explicit", another_key_lost),
    "retry_for overruns": ("prompt", overrun),
    "retry_for gives up early": ("patient", lambda record: setattr(record, "retry_for", 9)),
    "an older array": ("ensembles", call(31, seen="A")),
    "a torn array": ("ensembles", call(31, seen="AB")),
    "an array vanishes": ("ensembles", call(31, status="none", seen=None)),
    "a barrier gives two lists": ("ensembles", call(33, ranks=[0, 1])),
    "a barrier leaves out a healthy rank": ("ensembles", barrier_lists()),
    "a barrier lists a rank that never came": ("ensembles", barrier_lists(0, 1)),
    "a task is finished twice": ("ensembles", call(35, number=1)),
    "the loser's result is kept": ("ensembles", call(36, seen="G")),
    "a ledger ends with a task open": ("ensembles", call(36, status="none", seen=None)),
    "a whole step is lost": ("ensembles", call(39, number=0)),
    "a step mixes two runs": ("ensembles", call(40, keys=["7 1 0", "8 1 1"])),
    "a resume goes back": ("ensembles", call(45, number=1, seen="S")),
    "a resume starts afresh": ("ensembles", call(45, number=0, seen=None)),
    "a resume has another step's data": ("ensembles", call(45, seen="S")),
    "a snapshot has an old value": ("ensembles", lambda r: r.calls[42].items.update(hot=("a", 1))),
    "a snapshot is of two instants": ("ensembles", two_instants),
    "an abort": ("good_guest", process(exit_code=-6)),
    "output": ("good_guest", process(stdout_bytes=1)),
    "memory runs away": ("bounded", process(memory_peak=271 * MIB)),
    "nothing works": ("progress", everything_refused),
}


def failed_checks(record: Record) -> set[str]:
    checker = checks.Checks(record)
    return {name for name, check in checks.ALL.items() if list(check(checker))}


def by_every_order(steps: Sequence[Step]) -> bool:
    def works(order: Sequence[Step]) -> bool:
        state: State = None
        for place, step in enumerate(order):
            if not step.allows(state) or any(later.end < step.begin for later in order[place:]):
                return False
            state = step.after(state)
        return True

    answered = sum(step.end < NEVER for step in steps)
    return any(
        sum(step.end < NEVER for step in order) == answered and works(order)
        for size in range(answered, len(steps) + 1)
        for order in itertools.permutations(steps, size)
    )


def random_steps(dice: random.Random) -> list[Step]:
    steps = []
    states: list[State] = [None]
    for index in range(dice.randint(2, 6)):
        begin = index + dice.uniform(-1, 1)
        end = NEVER if dice.random() < 0.15 else begin + dice.uniform(0, 3)
        one, other = dice.choice(states), dice.choice(states)
        among = dice.choice([None, None, (one,), (one,), (one, other)])
        outside = (other,) if dice.random() < 0.15 else ()
        writes = dice.random() < 0.6
        value = f"v{index}" if writes and dice.random() < 0.8 else None
        states.append(value)
        steps.append(Step(begin, end, among, outside, writes, value, hint=dice.random()))
    return steps


class DoctoredRecords(unittest.TestCase):
    def test_the_honest_record_passes(self) -> None:
        self.assertEqual(failed_checks(honest()), set())

    def test_each_forgery_is_caught(self) -> None:
        for name, (check, forge) in FORGERIES.items():
            with self.subTest(name):
                record = honest()
                forge(record)
                self.assertIn(check, failed_checks(record))

    def test_each_check_has_a_forgery(self) -> None:
        self.assertEqual({check for check, _ in FORGERIES.values()}, set(checks.ALL))

    def test_a_pause_excuses_only_its_own_length(self) -> None:
        for stopped, excused in ((1.5, True), (0.5, False)):
            record = honest()
            record.calls[5].end = 8
            record.processes[0].pauses = [(5.5, 5.5 + stopped)]
            self.assertEqual("prompt" not in failed_checks(record), excused)

    def test_a_range_must_have_the_right_bytes_of_the_latest_value(self) -> None:
        old, new = (make_value("lives", number, 500) for number in (1, 2))
        for part, version, check in (
            (new[-90:-70], 2, None),
            (new[-91:-71], 2, "intact"),
            (old[-90:-70], 2, "intact"),
            (old[-90:-70], 1, "linearizable"),
        ):
            rows: list[tuple[str, dict[str, Any]]] = [
                ("put", dict(sent=name_of(old), version=1)),
                ("put", dict(sent=name_of(new), version=2)),
                (
                    "get_range",
                    dict(seen=name_of_part(part), version=version, offset=-90, amount=20),
                ),
            ]
            record = Record(must_recover=False)
            for second, (op, rest) in enumerate(rows):
                record.calls.append(Call(op, "k", second, second + 0.5, "ok", "lives", **rest))
            failed = failed_checks(record)
            self.assertTrue(check in failed if check else not failed, failed)

    def test_the_search_agrees_with_trying_every_order(self) -> None:
        dice = random.Random(1)
        verdicts = []
        for _ in range(2000):
            steps = random_steps(dice)
            verdicts.append(by_every_order(steps))
            self.assertEqual(Search(steps).run(), verdicts[-1], steps)
        self.assertGreater(min(verdicts.count(True), verdicts.count(False)), 400)


class DoctoredLaunches(unittest.TestCase):
    """The host n5 was lost, and its process has started again on n6."""

    def breaches(
        self, has_members: bool = True, told: int = 1, log: str = "n5 n6", host: str = "n6"
    ) -> list[str]:
        run = Run.__new__(Run)
        run.has_members, run.hosts, run._old_lines = has_members, [f"n{n}" for n in range(9)], set()
        rows = [(number, 0, f"n{number}", 0) for number in range(WORKERS)] + [(5, 1, host, told)]
        run.starts = {
            f"a{n}-{count}": Start(Process(f"a{n}-{count}", n), n, count, where, "", 0, 0, value)
            for n, count, where, value in rows
        }
        line = "node {} is lost; restarting member 5 on {}\n"
        text = "".join(line.format(*move.split()) for move in log.split(",") if move)
        with tempfile.TemporaryDirectory() as name:
            run.site = SimpleNamespace(folder=Path(name), read=lambda _: text)
            campaign = Campaign(Trial(Path(name), ""), run.site, 1)
            campaign.runs, campaign.lost, campaign.frozen = [run], ["n5"], {"n3": 0}
            campaign.restarts[5] = 1
            members = [{"restarts": count} for count in campaign.restarts]
            (directory := Path(name, "holdfast-check")).mkdir()
            (directory / "members.json").write_text(json.dumps({"members": members}))
            campaign.check_restarts()
            campaign.check_spares()
        return campaign.trial.breaches

    def test_a_member_is_told_its_restarts_and_a_rank_that_it_has_some(self) -> None:
        for has_members, right in ((True, [1]), (False, [1, 2])):
            accepted = [told for told in range(-1, 3) if not self.breaches(has_members, told)]
            self.assertEqual(accepted, right)

    def test_a_spare_that_is_wasted_without_a_restart_is_seen(self) -> None:
        cases: tuple[tuple[dict[str, Any], str], ...] = (
            (dict(log="n5 n7,n7 n6"), "the spare n6 was wasted in place of n7"),
            (dict(log="n5 n6,n2 n7"), "the spare n7 was wasted in place of n2"),
            (dict(log="n5 n6,n3 n7"), "the spare n7 was wasted in place of n3" + ONLY_FROZEN),
            (dict(host="n7"), "the spares ['n7'] are in use, and replace no lost host"),
            (dict(log="", host="n5"), "launch names no spare for the lost hosts ['n5']"),
        )
        for doctored, found in cases:
            self.assertEqual(self.breaches(**doctored), [found])

    def test_only_a_victim_may_be_turned_away(self) -> None:
        for op, status in (("get", "closed"), ("save", "conflict")):
            for harmed_at, is_excused in ((NEVER, False), (3, False), (1, True)):
                start = Start(Process("a", 0), 0, 0, "n0", "", 0, 0, 0, harmed_at)
                calls = [Call(op, "k", 2, 2.5, status, "a")]
                start.facts.left_behind = start.is_excused(calls)
                record = Record(calls, [start.facts], must_recover=False)
                self.assertEqual("explicit" not in failed_checks(record), is_excused)


if __name__ == "__main__":
    unittest.main()
