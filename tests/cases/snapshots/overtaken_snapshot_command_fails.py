"""A `holdfast snapshot` that two periodic saves overtake fails, though those have all that it would have."""

# The command is paused meanwhile, as on a busy login node. The control does not pause it.

import signal

import holdfast
from saving import CONTROL, HOLDFAST, main, until


def scenario(place):
    place.ranks(3, [HOLDFAST, "serve"], **place.saving(snapshot_every=2))
    with holdfast.attach(dir=place.dir, timeout=30, retry_for=30) as store:
        for index in range(100):
            store.put(f"block/{index}", bytes(1 << 20))

    def whole():
        return {name for name in place.listing() if "partial" not in name}

    def await_next_save():
        before = whole()
        until(lambda: whole() - before, "a periodic save")

    await_next_save()
    command = place.start([HOLDFAST, "snapshot"])
    until(lambda: place.partial() or command.poll() is not None, "the command's files")
    if not CONTROL:
        command.send_signal(signal.SIGSTOP)
        for _ in range(3):
            await_next_save()
        command.send_signal(signal.SIGCONT)
    code = command.wait(90)
    print(command.output())
    return code != 0 and "the command failed"


main(scenario)
