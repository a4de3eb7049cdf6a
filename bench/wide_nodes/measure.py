#!/usr/bin/env python3
"""What a node of many ranks costs: its sockets, its idle time, its calls, and its death.

It runs all nodes on this machine, over loopback, and prints one line of JSON.
"""

import argparse
import json
import os
import resource
import subprocess
import tempfile
import time
from pathlib import Path

Process = subprocess.Popen[str]
HERE = Path(__file__).resolve().parent


def compile_rank(build: Path, folder: Path) -> Path:
    program, library = folder / "rank", build.resolve() / "lib"
    command = ["gcc", "-O2", f"-I{HERE}/../../include", f"{HERE}/rank.c", f"-o{program}"]
    subprocess.run([*command, f"-L{library}", f"-Wl,-rpath,{library}", "-lholdfast"], check=True)
    return program


def start(program: Path, rank: int, given: argparse.Namespace) -> Process:
    settings = {
        "DIR": program.parent / "job",
        "RANK": rank,
        "SIZE": given.nodes * given.ranks_per_node,
        "RANKS_PER_NODE": given.ranks_per_node,
        "STORERS": given.storers,
        "NODE": f"n{rank // given.ranks_per_node}",
        "ADDRESS": "127.0.0.1",
        "LOG": "off",
    }
    env = os.environ | {f"HOLDFAST_{name}": str(value) for name, value in settings.items()}
    pipe = subprocess.PIPE
    return subprocess.Popen([program], env=env, stdin=pipe, stdout=pipe, text=True)


def answer(rank: Process) -> str:
    assert rank.stdout
    return rank.stdout.readline().strip()


def sockets(ranks: list[Process]) -> int:
    files = (file for rank in ranks for file in Path(f"/proc/{rank.pid}/fd").iterdir())
    return sum(file.is_socket() for file in files)


def seconds_run(ranks: list[Process]) -> float:
    files = (file for rank in ranks for file in Path(f"/proc/{rank.pid}").glob("task/*/schedstat"))
    return sum(int(file.read_text().split()[0]) for file in files) / 1e9


def load(ranks: list[Process], rate: float, victims: list[Process]) -> dict[str, float]:
    for rank in ranks:
        print(rate, 5, file=rank.stdin, flush=True)
    time.sleep(2)
    for rank in victims:
        rank.kill()
    answers = [answer(rank).split() for rank in ranks]
    times = sorted(1000 * float(each) for words in answers for each in words[1:])
    return {
        "calls": len(times),
        "failed": sum(int(words[0]) for words in answers),
        "median_ms": round(times[len(times) // 2], 2),
        "p99_ms": round(times[len(times) * 99 // 100], 2),
        "longest_ms": round(times[-1], 2),
    }


def measure(ranks: list[Process], width: int) -> dict[str, object]:
    began = time.monotonic()
    for rank in ranks:
        assert (said := answer(rank)) == "open", said
    found: dict[str, object] = {"open_s": round(time.monotonic() - began, 2)}
    node = ranks[width : 2 * width]
    load(ranks, 4, [])  # So that links have been dialed.
    found["sockets"] = sockets(node)
    time.sleep(3)
    storers_and_all = [seconds_run(part) for part in (node[:8], node)]
    time.sleep(10)
    for name, part, before in zip(("first_8", "node"), (node[:8], node), storers_and_all):
        found[f"idle_percent_of_{name}"] = round(10 * (seconds_run(part) - before), 2)
    found["one_node_at_47"] = load(node, 47, [])
    found["node_killed"] = load(ranks[:-width], 2, ranks[-width:])
    began = time.monotonic()
    for rank in ranks:
        assert rank.stdin
        rank.stdin.close()
    found["failed_closes"] = sum(rank.wait() != 0 for rank in ranks[:-width])
    found["close_s"] = round(time.monotonic() - began, 2)
    return found


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=Path("build"))
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--ranks-per-node", type=int, default=128)
    parser.add_argument("--storers", default="8", help="A number, or all")
    given = parser.parse_args()
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with tempfile.TemporaryDirectory() as folder:
        program = compile_rank(given.build, Path(folder))
        ranks: list[Process] = []
        try:
            ranks += (start(program, r, given) for r in range(given.nodes * given.ranks_per_node))
            print(json.dumps(measure(ranks, given.ranks_per_node)))
        finally:
            for rank in ranks:
                rank.kill()
                rank.wait()


if __name__ == "__main__":
    main()
