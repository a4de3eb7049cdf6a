"""Stand-ins for ssh, PBS's and Flux's commands, and for the daemon that serves them on each host of site_without_slurm.

They have only the options that `launch` and MPICH use, and refuse others. As with the real ones, a
process gets none of its caller's variables or directory, and outlives the command that started it.
"""

import contextlib
import json
import os
import socket
import socketserver
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

PORT = 15003
FLUX_NOTICES_AFTER = 23


def job():
    with open(os.environ["STAND_IN_JOB"]) as file:
        return json.load(file)


class Daemon(socketserver.StreamRequestHandler):
    sessions = set()

    def handle(self):
        request = json.loads(self.rfile.readline())
        code = self.run(request["words"]) if "words" in request else self.signal(**request)
        with contextlib.suppress(OSError):
            self.wfile.write(b"\0%d" % code)

    def run(self, words):
        started = subprocess.Popen(
            words,
            cwd="/",
            env={**os.environ, **job()["variables"]},
            stdin=subprocess.DEVNULL,
            stdout=self.connection,
            stderr=self.connection,
            start_new_session=True,
        )
        self.sessions.add(started.pid)
        code = started.wait()
        return code if code >= 0 else 128 - code

    def signal(self, number):
        """To the sessions that it has started."""
        for process in map(int, filter(str.isdigit, os.listdir("/proc"))):
            with contextlib.suppress(ProcessLookupError):
                if os.getsid(process) in self.sessions:
                    os.kill(process, number)
        return 0


def serve():
    socketserver.ThreadingTCPServer.allow_reuse_address = True
    socketserver.ThreadingTCPServer.request_queue_size = 64
    socketserver.ThreadingTCPServer(("", PORT), Daemon).serve_forever()


def ask(host, silence=None, **request):
    """Prints the output and gives the exit code. Without `silence`, it waits for a lost host for ever."""
    try:
        with socket.create_connection((host, PORT), timeout=20) as link:
            link.settimeout(None)
            if silence:
                link.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
                for option in socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL:
                    link.setsockopt(socket.IPPROTO_TCP, option, 1)
                link.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT, silence)
            link.sendall(json.dumps(request).encode() + b"\n")
            output, _, code = link.makefile("rb").read().rpartition(b"\0")
            os.write(1, output)
            return int(code)
    except (OSError, ValueError) as error:
        print(f"cannot reach {host}: {error}", file=sys.stderr)
        return 255


def ssh(*words):
    while words[0].startswith("-"):
        assert words[0] in ("-o", "-x"), words
        words = words[2 if words[0] == "-o" else 1 :]
    return ask(words[0], words=["sh", "-c", " ".join(words[1:])])


def pbs_tmrsh(host, *words):
    """It has no shell. Tasks on the first host are not told the list of hosts, which it needs."""
    if "PBS_NODEFILE" not in os.environ:
        sys.exit("pbs_tmrsh: cannot find PBS_NODEFILE")
    return ask(host, words=["env", "-u", "PBS_NODEFILE"] * (host == job()["first"]) + [*words])


def script(host, path):
    return ask(host, words=[path])


def qstat(*words):
    own = job()
    assert words == ("-f", own["variables"]["PBS_JOBID"]), words
    print(f"Job Id: {words[1]}\n    stime = {time.ctime(own['began'])}")
    if limit := own["limit"]:
        print(f"    Resource_List.walltime = {time.strftime('%H:%M:%S', time.gmtime(limit))}")
    if own["tolerates"]:
        print("    tolerate_node_failures = all")


def flux(*words):
    own = job()
    if words == ("getattr", "hostlist"):
        return print(f"n[0-{own['hosts'] - 1}]")
    if words == ("getattr", "tbon.maxlevel"):
        return print(1 if own["tolerates"] else 2)
    if words == ("job", "timeleft"):
        return print(int(own["began"] + own["limit"] - time.time()) if own["limit"] else 2**32 - 1)
    if words[:2] == ("ping", "--count=1"):
        return ask(own["first"], words=["true"]) or ask(words[2], words=["true"])
    assert words[0] == "run", words
    words, options = words[1:], {}
    while words[0].startswith("-"):
        name, _, value = words[0].partition("=")
        assert name in ("-o", "--nodes", "--ntasks", "--requires"), name
        options[name], words = value, words[2 if name == "-o" else 1 :]
    hosts = options["--requires"].removeprefix("host:").split(",")
    assert len(hosts) == int(options["--nodes"])
    if ask(own["first"], words=["true"]):  # Its scheduler runs there.
        return 1
    words = ["env", f"FLUX_JOB_ID=f{time.time_ns()}", *words]
    tasks = hosts * (int(options["--ntasks"]) // len(hosts))
    with ThreadPoolExecutor(len(tasks)) as pool:
        return max(pool.map(lambda host: ask(host, FLUX_NOTICES_AFTER, words=words), tasks))


if __name__ == "__main__":
    sys.exit(globals()[sys.argv[1]](*sys.argv[2:]))
