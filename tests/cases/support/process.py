"""A rank or guest that a case controls: requests go to its input, and answers come from its output."""

import contextlib
import io
import os
import pickle
import select
import signal
import subprocess
import sys
import time


class Process:
    """The case's end. A subclass has start(), which sends one request."""

    patience = 60

    def __init__(self, command, env, before=None, log=None):
        self.process = subprocess.Popen(
            command,
            env=env,
            bufsize=0,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=log,
            preexec_fn=before,
        )
        self.out = io.BufferedReader(self.process.stdout)
        self.to = io.BufferedWriter(self.process.stdin)

    def send(self, request):
        pickle.dump(request, self.to)
        self.to.flush()

    def done(self, timeout=0):
        poll = select.poll()
        poll.register(self.out, select.POLLIN)
        return bool(poll.poll(timeout * 1000))

    def answer(self, timeout=None):
        if not self.done(self.patience if timeout is None else timeout):
            return "no answer"
        try:
            return pickle.load(self.out)
        except EOFError:
            return "process ended"

    def __call__(self, *request, **given):
        self.start(*request, **given)
        return self.answer()

    def must(self, code, **given):
        """A step of the set-up, whose speed is not the case's subject."""
        self.start(code, **given)
        assert (got := self.answer(5 * self.patience)) is None, (code, got)

    def kill(self):
        self.process.kill()
        self.process.wait()

    def pause(self):
        """Its other threads run on until the one that gets the signal has had a processor."""
        self.process.send_signal(signal.SIGSTOP)
        is_stopped, end = os.WSTOPPED | os.WNOHANG | os.WNOWAIT, time.monotonic() + 5
        with contextlib.suppress(ChildProcessError):  # It has ended.
            while not os.waitid(os.P_PID, self.process.pid, is_stopped) and time.monotonic() < end:
                time.sleep(0.0002)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def pin(self, cores, is_idle=False):
        """All its threads, some of which last only a moment."""
        for thread in map(int, os.listdir(f"/proc/{self.process.pid}/task")):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(thread, cores)
                if is_idle:
                    os.sched_setscheduler(thread, os.SCHED_IDLE, os.sched_param(0))

    def mib(self, field="VmRSS"):
        with open(f"/proc/{self.process.pid}/status") as lines:
            return next((int(line.split()[1]) >> 10 for line in lines if line.startswith(field)), 0)


# The rest runs in the process itself.


def reply(what):
    pickle.dump(what, sys.__stdout__.buffer)
    sys.__stdout__.buffer.flush()


def request():
    try:
        return pickle.load(sys.__stdin__.buffer)
    except EOFError:
        os._exit(0)
