"""How much processor time the host of a virtual machine withholds from it."""

import threading

WINDOW_SECONDS = 5
MOST_WHILE_QUIET = 0.25


def ticks():
    """Gives the time that was withheld so far, and all that was asked for."""
    with open("/proc/stat") as lines:
        user, nice, system, _, _, irq, softirq, steal = map(int, next(lines).split()[1:9])
    return steal, user + nice + system + irq + softirq + steal


class Withheld:
    """Watches from now on. The worst five seconds count."""

    def __init__(self):
        self.samples, self.stopped = [ticks()], threading.Event()
        threading.Thread(target=self.watch, daemon=True).start()

    def watch(self):
        while not self.stopped.wait(1):
            self.samples.append(ticks())

    def stop(self):
        """Gives why calls could not be timed, or None if the machine was quiet."""
        self.stopped.set()
        samples = [*self.samples, ticks()]
        ends = samples[min(WINDOW_SECONDS, len(samples) - 1) :]
        share = max((b[0] - a[0]) / max(b[1] - a[1], 100) for a, b in zip(samples, ends))
        if share > MOST_WHILE_QUIET:
            return f"the host withheld {share:.0%} of this machine's processor time"
        return None
