"""A history of `holdfast chaos`, judged by these checks and not by the one that comes with it."""

from __future__ import annotations

import json
import signal
import subprocess
from typing import Any

from meaning import settled, value_of
from record import NEVER, Call, Process, Record
from trial import Trial, scenario

CHAOS = (
    "chaos --quiet --loopback --nodes 8 --ranks-per-node 1 --nodes-per-domain 2 --ledger 500 "
    "--seconds 10 --fault pause:random=1@1+2 --fault kill:domain=1@4+2 --fault pause:all@8+0.5"
)
STATUSES = {"not_found": "none", "timeout": "none"}


def _name(value: dict[str, int] | None) -> str | None:
    if value is None:
        return None
    return str(value["bits"]) if value["size"] == 8 else f"{value['bits']:x}:{value['size']}"


def _call(id: int, row: dict[str, Any]) -> Call:
    argument, status = row.get("argument", 0), row.get("status", "ok")
    return Call(
        op=row["op"],
        key=row.get("key", row.get("prefix", "")),
        begin=row["begin_us"] / 1e6,
        end=NEVER if row["end_us"] is None else row["end_us"] / 1e6,
        status="open" if row["end_us"] is None else STATUSES.get(status, status),
        process=f"{row['rank']}.{row['incarnation']}",
        id=row.get("ticket", -id),
        phase="audit" if row.get("audit") else "load",
        sent=_name(row.get("wrote")),
        given=argument if row["op"] in ("put_if", "erase_if", "wait") else 0,
        amount=argument if row["op"] == "add" else 0,
        about=argument if row["op"] == "settle" else 0,
        timeout=row.get("timeout_us", 0) / 1e6,
        seen=_name(row.get("read")),
        version=row.get("version", 0),
        # A settled put's new version, which Python returns as the settle's result.
        number=row.get("number", row.get("version", 0)),
        keys=row.get("keys", []),
    )


def _process(name: str, calls: list[Call], rows: list[dict[str, Any]]) -> Process:
    process = Process(name, int(name.partition(".")[0]), exit_code=0)
    first = min(call.begin for call in calls if call.process == name)
    for row in rows:
        if row["op"] == "incident" and row["stopped"] and process.rank in row["victims"]:
            begin, end = row["begin_us"] / 1e6, row["end_us"] / 1e6
            if row["label"].startswith("pause"):
                process.pauses.append((begin, end))
            elif first < begin:
                process.killed_at, process.exit_code = begin, -signal.SIGKILL
    return process


@scenario
def exported(trial: Trial) -> None:
    """The history that `holdfast check --export` writes of a run with pauses and a lost domain."""
    trial.folder.mkdir()
    records, path = str(trial.folder / "records"), trial.folder / "history.jsonl"
    for words in ([*CHAOS.split(), "--out", records], ["check", records, "--export", str(path)]):
        done = subprocess.run(["holdfast", *words], capture_output=True, text=True, check=False)
        trial.demand(done.returncode == 0, f"holdfast {words[0]}: {done.stdout}{done.stderr}")
    rows = [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []
    calls = [_call(id, row) for id, row in enumerate(rows) if row["op"] != "incident"]
    # The export gives conditions as versions, and the search wants values.
    values = {(c.key, c.version): value_of(c) for c in settled(calls) if value_of(c)}
    for call in (call for call in calls if call.given):
        call.expected = values.get((call.key, call.given), "a value that nobody saw")
    names = sorted({call.process for call in calls})
    trial.histories.append(Record(calls, [_process(name, calls, rows) for name in names]))
