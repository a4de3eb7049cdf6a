"""A model of three processes goes back while its old life still saves, and a bad step is left.

Each round takes one form of resume. The old life saves without a break, and the new one gives
`at_most`. One of its processes is often killed or paused in that call, and ranks are paused or killed.
Once any call has returned, the steps must be just those up to `at_most`, with the bytes that were saved.
Before that they may also all be there. With --control nothing is killed or paused. Needs NumPy.
"""

import os
import random
import time

from job import CONTROL, run, together

ROUNDS = 18
COMMON = """
import itertools

class Group:
    '''What `resume_mpi` needs of a communicator. It fails if a fellow has died.'''
    turn = 0
    def Get_rank(self): return part
    def Get_size(self): return 3
    def Allgather(self, mine, everyone):
        self.turn += 1
        store.put(f"group/{life}/{self.turn}/{part}", bytes(mine))
        notes = [store.wait(f"group/{life}/{self.turn}/{each}", timeout=4) for each in range(3)]
        if None in notes:
            raise holdfast.Unavailable('a fellow has died')
        everyone[:] = b"".join(note.value for note in notes)

def resume(form, at_most):
    global saved
    saved = store.checkpoints("model", parts=3, keep=4096)
    os.environ["HOLDFAST_LIFE"] = str(life)
    if form == "group":
        return saved.resume_mpi(Group(), at_most=at_most if part == 1 else None)
    if form == "member":
        return saved.resume_member(at_most=at_most)
    return saved.resume(life, at_most=at_most)

def save_from(first, saved, life):
    try:
        for step in itertools.count(first):
            saved.put(step, part, numpy.full(2000, life))
            time.sleep(0.02)
    except (holdfast.Conflict, holdfast.Unknown):
        pass
"""
READ = """
reader = store.checkpoints("model", parts=3, keep=0)
lives = lambda step: {int(life) for part in range(3) for life in set(reader.get(step, part))}
{step: lives(step) for step in reader.steps()}
"""


def start(job, life):
    guests = [job.guest() for _ in range(3)]
    for part, guest in enumerate(guests):
        guest.must(COMMON, life=life, part=part)
    return guests


def disturb(turn, ranks, guests):
    time.sleep(random.uniform(0, 0.003))
    if turn == ROUNDS // 2:
        ranks.pop().kill()
    elif turn % 2 == 0:
        random.choice(guests).kill()
    else:
        (victim := random.choice(guests + ranks[:3])).pause()
        time.sleep(random.choice([0.05, 2.5]))
        victim.resume()


def scenario(job):
    random.seed(seed := os.getpid())
    print("seed", seed)
    ranks, auditor, kept = job.ranks(6), job.guest(), {}
    for turn in range(ROUNDS):
        form, life = ("numbered", "member", "group")[turn % 3], 2 * turn + 1
        old, new = start(job, life), start(job, life + 1)
        first = max(kept, default=0) + 1
        assert together(old, "resume('numbered', None) or 0") == [first - 1] * 3
        together(old, f"threading.Thread(target=save_from, args=({first}, saved, life)).start()")
        while (last := auditor("store.checkpoints('model', 3, 0).latest() or 0")) < first + 4:
            time.sleep(0.01)
        before = kept | {step: {life} for step in range(first, last + 1)}
        at_most = random.randint(first - 2, first + 2)
        kept = {step: lives for step, lives in before.items() if step <= at_most}
        for guest in new:
            guest.start(f"resume({form!r}, {at_most}) or 0")
        if not CONTROL:
            disturb(turn, ranks, new)
        answers = [guest.answer() for guest in new]
        bases = {answer for answer in answers if isinstance(answer, int)}
        for guest in new + ([] if bases else old):
            guest.kill()
        if not bases:  # A write of a killed process may still be on its way, so a new life ends it.
            auditor("store.checkpoints('model', 3, 4096).resume_alone()")
        found = auditor(READ)
        print(form, "at most", at_most, "of", last, "gave", answers)
        if not bases and found.items() >= before.items():
            kept = found
        elif found != kept or not bases <= {max(kept, default=0)}:
            return f"after {form} went back to {at_most}, with {answers}, the steps are {found}"
        for guest in old:
            guest.kill()
    return None


run(scenario)
