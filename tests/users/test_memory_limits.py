"""Jobs that the system refuses memory: by `ulimit`, or because the application took it."""

import ast
import subprocess
import time

from jobs import JobTest, eventually

# A rank or a guest, which evaluates each line that it is sent.
PROGRAM = """
import ctypes, mmap, os, resource, sys, time
import holdfast

def limit(kind, more):
    pages = open("/proc/self/statm").read().split()[0 if kind == "AS" else 5]
    size = int(pages) * mmap.PAGESIZE + more
    resource.setrlimit(getattr(resource, "RLIMIT_" + kind), (size, resource.RLIM_INFINITY))

def take_all():
    size = 1 << 30
    while size >= mmap.PAGESIZE:
        try:
            taken.append(mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE))
        except OSError:
            size //= 2

def starve():
    # It takes the heap's free blocks too, and so can do nothing until it is sent a line.
    malloc = ctypes.CDLL(None).malloc
    take_all()
    while malloc(1024):
        pass
    os.write(1, b"None\\n")
    os.read(0, 1)
    taken.clear()

def keep_taking(seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        try:
            take_all()
        except MemoryError:
            pass
    taken.clear()

def name(result):
    return type(result).__name__ if isinstance(result, holdfast.Error) else "ok"

def put(prefix, size, count):
    value = memoryview(BYTES)[:size]
    results = store.put_many([(f"{prefix}/{n}", value) for n in range(count)])
    saved.update((f"{prefix}/{n}", size) for n in range(count) if name(results[n]) == "ok")
    return {name(result) for result in results}

def fill(size, count):
    names = set()
    while names <= {"ok"}:
        names = put(f"fill/{os.getpid()}/{len(saved)}", size, count)
    return names - {"ok"}

def get(key):
    try:
        return store.get_into(key, ROOM) and "ok"
    except holdfast.Error as error:
        return name(error)

def lost():
    def is_whole(key):
        item = store.get(key)
        # Without a copy: a full store leaves the application no room for one.
        return item is not None and len(item.view) == saved[key] and BYTES.startswith(item.view)
    return [key for key in saved if not is_whole(key)]

def erase():
    erased = store.erase_prefix(f"fill/{os.getpid()}/").wait()
    saved.clear()
    return erased

BYTES, ROOM, taken, saved = os.urandom(16 << 20), bytearray(16 << 20), [], {}
store = holdfast.open() if "HOLDFAST_RANK" in os.environ else holdfast.attach()
for line in sys.stdin:
    print(repr(eval(line)))
"""
ASKED = {"stdin": subprocess.PIPE, "stderr": None}
MIB = 1 << 20
# Size and count, of values that are packed, pooled, sent apart, and too large for the reserve.
BATCHES = ((600, 4000), (30_000, 300), (MIB, 4), (16 * MIB, 1))


class MemoryLimits(JobTest):
    def launch(self, size=3):
        self.size = size
        ranks = [
            self.start_rank(r, PROGRAM, COPIES=3, MEMORY="64GiB", **ASKED) for r in range(size)
        ]
        for rank in ranks:
            self.ask(rank, "0")
        return ranks

    def ask(self, process, line):
        print(line, file=process.stdin, flush=True)
        return ast.literal_eval(process.stdout.readline())

    def assert_all_answer(self, size=3):
        ranks = self.status()["ranks"]
        self.assertEqual((ranks["up"], ranks["not_answering"]), (size, 0))

    def fill_and_erase(self, kind, limited):
        ranks = self.launch()
        for rank in limited:
            self.ask(ranks[rank], f"limit('{kind}', 120 << 20)")
        for size, count in BATCHES:
            with self.subTest(size=size):
                self.assertEqual(self.ask(ranks[0], f"fill({size}, {count})"), {"Full"})
                self.assertGreater(self.ask(ranks[0], "len(saved)") * size, 15 * MIB)
                self.assertEqual(self.ask(ranks[0], "lost()"), [])
                self.ask(ranks[0], "erase()")
        self.assert_all_answer()

    def test_a_limit_on_addresses_makes_writes_full_until_keys_are_erased(self):
        self.fill_and_erase("AS", limited=(0, 1, 2))

    def test_so_does_a_limit_on_the_data_of_one_rank(self):
        self.fill_and_erase("DATA", limited=(1,))

    def test_a_holder_whose_application_takes_everything_stays_and_serves(self):
        writer, holder, _ = self.launch()
        self.assertEqual(self.ask(writer, "put('fill/early', 30000, 300)"), {"ok"})
        self.ask(holder, "limit('AS', 200 << 20)")
        self.ask(holder, "starve()")
        for size, count in BATCHES:
            self.assertEqual(self.ask(writer, f"fill({size}, {count})"), {"Full"})
        self.assertEqual(self.ask(writer, "lost()"), [])
        self.assertEqual(self.ask(writer, "store.erase_prefix('fill/early/').wait()"), 300)
        self.assert_all_answer()
        self.ask(holder, "")
        for size, count in BATCHES:
            eventually(lambda: self.ask(writer, f"put('late', {size}, {count})") == {"ok"})  # noqa: B023

    def test_a_holder_that_loses_even_its_reserve_only_pauses(self):
        writer, holder, _ = self.launch()
        self.ask(holder, "limit('DATA', 200 << 20)")
        print("keep_taking(3)", file=holder.stdin, flush=True)
        end = time.monotonic() + 3
        while time.monotonic() < end:
            self.ask(writer, "put(len(saved), 30000, 300)")
        holder.stdout.readline()
        eventually(lambda: self.ask(holder, "put('late', 30000, 30)") == {"ok"}, 30)
        self.assertEqual(self.ask(writer, "lost()"), [])
        self.assert_all_answer()

    def test_a_caller_without_memory_is_told_full_or_unavailable(self):
        ranks = self.launch(4)
        holders = self.report("locate", "big/0")
        (outsider,) = set(range(4)) - {holder["rank"] for holder in holders["holders"]}
        self.assertEqual(self.ask(ranks[outsider - 1], f"put('big', {16 * MIB}, 1)"), {"ok"})
        for caller in (ranks[outsider], self.start_program(PROGRAM, **ASKED)):
            self.ask(caller, "limit('AS', 1 << 20)")
            self.assertEqual(self.ask(caller, f"put('mine', {16 * MIB}, 1)"), {"Full"})
            self.assertEqual(self.ask(caller, "get('big/0')"), "Unavailable")
            self.assertEqual(self.ask(caller, "put('many', 30000, 2000) - {'ok'}"), {"Full"})
            self.ask(caller, "limit('AS', 1 << 30)")
            self.assertEqual(self.ask(caller, "get('big/0')"), "ok")
            self.assertEqual(self.ask(caller, "lost()"), [])
        self.assert_all_answer(4)

    def test_a_caller_without_memory_can_still_erase_prefixes(self):
        ranks = self.launch()
        for caller in (ranks[0], self.start_program(PROGRAM, **ASKED)):
            for prefix in range(20):
                self.assertEqual(self.ask(ranks[1], f"put('old/{prefix}', 10, 2000)"), {"ok"})
            self.ask(caller, "limit('AS', 0)")
            # More at once than the reserve gives stacks to.
            tasks = "[store.erase_prefix(f'old/{prefix}/') for prefix in range(20)]"
            self.assertEqual(self.ask(caller, f"[task.wait() for task in {tasks}]"), [2000] * 20)
        self.assert_all_answer()

    def test_a_learner_without_memory_leaves_the_copy_to_another_rank(self):
        ranks = self.launch(5)
        for size, count in BATCHES:
            self.assertEqual(self.ask(ranks[0], f"put({size}, {size}, {count})"), {"ok"})
        self.ask(ranks[1], "limit('AS', 200 << 20)")
        self.ask(ranks[1], "starve()")
        ranks[2].kill()
        eventually(lambda: self.status()["ranks"]["up"] == 4)
        eventually(lambda: self.status()["ranges"]["unavailable"] == 0)
        self.assertEqual(self.ask(ranks[0], "lost()"), [])
        self.assert_all_answer(4)
