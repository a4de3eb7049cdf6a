"""Every way in which a process can end keeps the job's data, and a failing one does end."""

import contextlib
import os
import signal
import subprocess
import time

import holdfast
from jobs import LIBRARY, SOURCE, JobTest, eventually, shell

PAIRS = {f"key/{i}": b"%d" % i * 1000 for i in range(200)}
WAIT = "import holdfast, os, sys\ns = holdfast.open(); s.wait('go', timeout=None)\n"
GIVE_UP = "try: s.close(0.05)\nexcept holdfast.Timeout: pass\n"


class WayOutTest(JobTest):
    def compiled(self, *flags):
        """A rank's script that becomes way_out.cpp, once it is formatted with a way to end."""
        program = self.scratch / "way_out"
        shell("c++", "-std=c++20", SOURCE / "tests/users/way_out.cpp", *flags, "-o", program)
        return f"import os; os.execv({str(program)!r}, ['way_out', {{!r}}])"

    def assert_every_key(self, store):
        self.assertEqual([item.value for item in store.get_many(PAIRS)], list(PAIRS.values()))

    def end_all_but_this_rank(self, program, code):
        store = self.open(dict.fromkeys(range(1, self.size), program))
        store.put_many(PAIRS)
        store.put("go", b"")
        self.await_leavers(code)
        self.assert_every_key(store)
        self.close_with_leavers(code)


class HandOvers(WayOutTest):
    def test_a_second_close_waits_for_the_hand_over(self):
        self.end_all_but_this_rank(WAIT + GIVE_UP + "s.close(); os._exit(0)", 0)

    def test_a_worker_of_multiprocessing_that_gives_up_on_close(self):
        body = "".join(f" {line}\n" for line in (WAIT + GIVE_UP).splitlines())
        start = "import multiprocessing as m; m.get_context('fork').Process(target=work).start()"
        self.end_all_but_this_rank(f"def work():\n global s\n{body}{start}", 0)

    def test_python_exits_with_an_error_outside_with(self):
        self.end_all_but_this_rank(WAIT + "raise SystemExit(3)", 3)

    def test_programs_that_fail_in_each_way(self):
        script = self.compiled(*LIBRARY)
        for way in (
            "static",
            "handler",
            "quick",
            "signal_in_close",
            "signal_in_wait",
            "malloc",
            "throw",
        ):
            with self.subTest(way):
                self.end_all_but_this_rank(script.format(way), 3)

    def test_a_program_that_sets_its_own_new_handler_and_uses_up_its_memory(self):
        self.end_all_but_this_rank(self.compiled(*LIBRARY).format("new_handler"), 3)

    def test_a_plug_in_that_is_unloaded_with_its_store_open(self):
        load = (
            "import ctypes as c, _ctypes, time\n"
            f"lib = c.CDLL({LIBRARY[1][2:] + '/libholdfast.so'!r})\n"
            "store = c.c_void_p()\n"
            "class Result(c.Structure): _fields_ = [('room', c.c_char * 256)]\n"
            "lib.holdfast_open.restype = Result; lib.holdfast_open(None, c.byref(store))\n"
            "_ctypes.dlclose(lib._handle); time.sleep(2)"
        )
        self.end_all_but_this_rank(load, 0)

    def test_ctrl_c_does_not_make_a_rank_drop_its_copies(self):
        interrupted = (
            "print('leaving')\ntry: s.leave()\nexcept KeyboardInterrupt: print('stopped')\n"
        )
        others = range(2, self.size)
        store = self.open(
            {1: "import time\n" + WAIT + "time.sleep(1)\n" + interrupted + "time.sleep(60)"}
        )
        store.put("go", b"")
        time.sleep(0.5)
        self.signal(signal.SIGSTOP, *others)  # No council is left to let it go.
        self.assertEqual(self.ranks[1].stdout.readline(), "leaving\n")
        time.sleep(0.3)
        self.signal(signal.SIGINT, 1)
        self.assertEqual(self.ranks[1].stdout.readline(), "stopped\n")
        self.assertIn("holdfast", [name.split(":")[0] for name in thread_names(self.ranks[1])])
        self.signal(signal.SIGCONT, *others)


def thread_names(process: subprocess.Popen):
    tasks = f"/proc/{process.pid}/task"
    return shell("cat", *(f"{tasks}/{task}/comm" for task in os.listdir(tasks))).split()


class FullStore(WayOutTest):
    def test_ranks_that_fail_end_though_nobody_has_room_for_their_copies(self):
        again = WAIT + "seen = s.get('go').version; print('ready'); s.wait('go', seen, None)\n"
        failing = {1: again + "sys.exit(3)", 2: again + "with s: sys.exit(3)"}
        store = self.open(failing, memory="16MiB")
        store.put("go", b"")  # An overwrite fits in a full store.
        self.assertEqual([self.ranks[rank].stdout.readline() for rank in failing], ["ready\n"] * 2)
        values = {f"block/{i}": bytes([i % 256]) * 60_000 for i in range(1000)}
        kept = [key for key, got in zip(values, store.put_many(values)) if isinstance(got, int)]
        self.assertLess(len(kept), len(values))
        store.put("go", b"")
        self.assertEqual([self.ranks[rank].wait(30) for rank in failing], [3, 3])
        for key in kept:
            self.assertEqual(eventually(lambda key=key: store.get(key)).value, values[key])


class LeftBehind(WayOutTest):
    def test_a_guest_gets_closed_even_once_another_job_has_the_directory(self):
        store = self.open()
        early, late = holdfast.attach(self.scratch), holdfast.attach(self.scratch)
        store.close()
        self.assertEqual([process.wait(30) for process in self.ranks.values()], [0] * 5)
        self.assertRaises(holdfast.Closed, early.get, "key")
        self.open()
        self.assertRaises(holdfast.Closed, late.put, "key", b"")

    def test_a_guest_gets_closed_once_every_rank_was_killed(self):
        ranks = [self.start_rank(rank, WAIT) for rank in range(self.size)]
        guest = eventually(lambda: attached(self.scratch))
        guest.put("key", b"")
        for process in ranks:
            process.kill()
            process.wait()
        self.assertRaises(holdfast.Closed, guest.get, "key")


def attached(directory):
    with contextlib.suppress(holdfast.Error):
        return holdfast.attach(directory)
