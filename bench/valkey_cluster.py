"""A throwaway Valkey (or Redis 7) cluster, with no disk and two replicas a shard."""

import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

REPLICAS = 2
SLOTS = 16384
LOOPBACK = "127.0.0.1"
SETTINGS = {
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
class Place:
    """Where one server runs. It asks for no password, so the host must be on a private network."""

    host: str = LOOPBACK
    wrapper: Sequence[str] = ()  # Starts the server there.


@dataclass(frozen=True)
class Cluster:
    hosts: list[str]
    ports: list[int]  # The primaries', in the order of their slots.
    processes: list[int]

    def empty(self) -> None:
        for address in zip(self.hosts, self.ports):
            ask(address, "FLUSHALL SYNC", f"WAIT {REPLICAS} 0")


def ask(address: tuple[str, int], *commands: str) -> str:
    """Returns the replies as the server sent them."""
    with socket.create_connection(address, timeout=60) as link:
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
    holder.bind((LOOPBACK, 0))
    return int(holder.getsockname()[1])


def join(addresses: list[tuple[str, int]], buses: list[int], shards: int) -> None:
    for shard, address in enumerate(addresses[:shards]):
        first, end = (-(-index * SLOTS // shards) for index in (shard, shard + 1))
        ask(
            address,
            f"CLUSTER SET-CONFIG-EPOCH {shard + 1}",
            f"CLUSTER ADDSLOTSRANGE {first} {end - 1}",
        )
    meetings = [
        f"CLUSTER MEET {host} {port} {bus}"
        for (host, port), bus in zip(addresses, buses, strict=True)
    ]
    for index, address in enumerate(addresses):
        ask(address, *meetings[:index])
    names = [ask(address, "CLUSTER MYID").split()[1] for address in addresses[:shards]]
    waiting = {address: names[index % shards] for index, address in enumerate(addresses[shards:])}

    def follow() -> bool:
        for address, name in list(waiting.items()):
            if ask(address, f"CLUSTER REPLICATE {name}").startswith("+OK"):
                del waiting[address]
        return not waiting

    def in_step(address: tuple[str, int]) -> bool:
        state = ask(address, "CLUSTER INFO", "INFO replication")
        return "cluster_state:ok" in state and state.count("state=online") == REPLICAS

    wait_until("the replicas to meet their primaries", follow)
    wait_until("the cluster to form", lambda: all(map(in_step, addresses[:shards])))
    for address in addresses:
        ask(address, "CONFIG SET cluster-node-timeout 15000")


@contextmanager
def start_cluster(
    server: str, shards: int, io_threads: int, places: Sequence[Place] = ()
) -> Iterator[Cluster]:
    """`places` has the primaries', then their first replicas', and then their second's."""
    with ExitStack() as stack:
        root = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        count = shards * (1 + REPLICAS)
        ports = [reserve_port(stack) for _ in range(count)]
        buses = [reserve_port(stack) for _ in range(count)]
        places = places or [Place()] * count
        addresses = [(place.host, port) for place, port in zip(places, ports, strict=True)]
        processes = []
        for index, (port, bus) in enumerate(zip(ports, buses, strict=True)):
            (root / str(port)).mkdir()
            settings = SETTINGS | {
                "bind": places[index].host,
                "protected-mode": "yes" if places[index].host == LOOPBACK else "no",
                "port": str(port),
                "cluster-port": str(bus),
                "dir": str(root / str(port)),
                "io-threads": str(io_threads if index < shards else 1),
            }
            options = [word for name, value in settings.items() for word in (f"--{name}", value)]
            process = subprocess.Popen(
                [*places[index].wrapper, server, *options], stdout=subprocess.DEVNULL
            )
            stack.enter_context(process)
            stack.callback(process.kill)
            processes.append(process.pid)
        wait_until("the servers to start", lambda: all("PONG" in ask(a, "PING") for a in addresses))
        join(addresses, buses, shards)
        yield Cluster([host for host, _ in addresses[:shards]], ports[:shards], processes)
