"""A Python `finish` that a signal handler's exception ends, and that is then repeated, tells a
task's only claim that it has lost.

The exception is that of Ctrl-C, or of a time limit by SIGALRM. With --control the handler returns.
"""

from job import CONTROL, run


def scenario(job):
    ranks = job.ranks(3)
    answers = ranks[0](f"""
import signal, traceback
signal.signal(signal.SIGALRM, {"lambda *_: None" if CONTROL else "signal.default_int_handler"})
answers, result = [], b"x" * 8_000_000
for task in store.ledger("cycle", 20):
    try:
        signal.setitimer(signal.ITIMER_REAL, 0.001)
        answers.append(task.finish(result))
        time.sleep(0.05)
    except KeyboardInterrupt as error:
        if traceback.extract_tb(error.__traceback__)[-1].name == "finish":
            answers.append(task.finish(result))
answers
""")
    assert isinstance(answers, list) and answers, answers
    return (
        False in answers and f"finish was true for no claim of {answers.count(False)} of 20 tasks"
    )


run(scenario)
