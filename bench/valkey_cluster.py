"""A throwaway Valkey (or Redis 7) cluster on loopback, with no disk and two replicas a shard."""

import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

REPLICAS = 2
SLOTS = 16384
SETTINGS = {
    "bind": "127.0.0.1",
    "cluster-enabled": "yes",
    # The servers tell each other about slots twice in this time. join() restores the default.
    "cluster-node-timeout": "2000",
    "cluster-replica-no-failover": "yes",
    "save": "",
    "appendonly": "no",
    "repl-diskless-sync-delay": "0",
    "repl-diskless-load": "swapdb",
    # The default limit would drop a replica in the middle of a burst of blocks.
    "client-output-buffer-limit": "replica 0 0 0",
    "disable-thp": "no",
}


@dataclass(frozen=True)
class Cluster:
    ports: list[int]  # The primaries', in the order of their slots.
    processes: list[int]

    def empty(self) -> None:
        for port in self.ports:
            ask(port, "FLUSHALL SYNC", f"WAIT {REPLICAS} 0")


def ask(port: int, *commands: str) -> str:
    """Returns the replies as the server sent them."""
    with socket.create_connection(("127.0.0.1", port), timeout=60) as link:
        link.sendall("".join(f"{command}\r\n" for command in (*commands, "QUIT")).encode())
        return link.makefile().read()


def wait_until(what: str, ready: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        try:
            if ready():
                return
        except ConnectionRefusedError:
            pass
        time.sleep(0.05)
    raise TimeoutError(f"waited 60 s for {what}")


def reserve_port(stack: ExitStack) -> int:
    """Bound but not listening: only a server that also sets SO_REUSEADDR can take it."""
    holder = stack.enter_context(socket.socket())
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind(("127.0.0.1", 0))
    return int(holder.getsockname()[1])


def join(ports: list[int], buses: list[int], shards: int) -> None:
    for shard, port in enumerate(ports[:shards]):
        first, end = (-(-index * SLOTS // shards) for index in (shard, shard + 1))
        ask(
            port,
            f"CLUSTER SET-CONFIG-EPOCH {shard + 1}",
            f"CLUSTER ADDSLOTSRANGE {first} {end - 1}",
        )
    meetings = [
        f"CLUSTER MEET 127.0.0.1 {port} {bus}" for port, bus in zip(ports, buses, strict=True)
    ]
    for index, port in enumerate(ports):
        ask(port, *meetings[:index])
    names = [ask(port, "CLUSTER MYID").split()[1] for port in ports[:shards]]
    waiting = {port: names[index % shards] for index, port in enumerate(ports[shards:])}

    def follow() -> bool:
        for port, name in list(waiting.items()):
            if ask(port, f"CLUSTER REPLICATE {name}").startswith("+OK"):
                del waiting[port]
        return not waiting

    def in_step(port: int) -> bool:
        state = ask(port, "CLUSTER INFO", "INFO replication")
        return "cluster_state:ok" in state and state.count("state=online") == REPLICAS

    wait_until("the replicas to meet their primaries", follow)
    wait_until("the cluster to form", lambda: all(map(in_step, ports[:shards])))
    for port in ports:
        ask(port, "CONFIG SET cluster-node-timeout 15000")


@contextmanager
def start_cluster(server: str, shards: int, io_threads: int) -> Iterator[Cluster]:
    with ExitStack() as stack:
        root = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        count = shards * (1 + REPLICAS)
        ports = [reserve_port(stack) for _ in range(count)]
        buses = [reserve_port(stack) for _ in range(count)]
        processes = []
        for index, (port, bus) in enumerate(zip(ports, buses, strict=True)):
            (root / str(port)).mkdir()
            settings = SETTINGS | {
                "port": str(port),
                "cluster-port": str(bus),
                "dir": str(root / str(port)),
                "io-threads": str(io_threads if index < shards else 1),
            }
            options = [word for name, value in settings.items() for word in (f"--{name}", value)]
            process = subprocess.Popen([server, *options], stdout=subprocess.DEVNULL)
            stack.enter_context(process)
            stack.callback(process.kill)
            processes.append(process.pid)
        wait_until("the servers to start", lambda: all("PONG" in ask(p, "PING") for p in ports))
        join(ports, buses, shards)
        yield Cluster(ports[:shards], processes)
