"""A guest's writes are acknowledged after the last snapshot's cut, and lost."""

import holdfast
from saving import CONTROL, HOLDFAST, main


def scenario(place):
    servers = place.ranks(6, [HOLDFAST, "serve"], **place.saving(memory="2G"))
    guest = holdfast.attach(place.dir, timeout=60)
    for block in range(200):
        guest.put(f"state/{block}", bytes(1 << 20))
    acknowledged, stopped = 0, False
    try:
        while not (CONTROL and stopped):
            guest.put("step", b"%d" % (acknowledged + 1))
            acknowledged += 1
            if acknowledged == 100:
                for server in servers:
                    server.terminate()
                stopped = True
    except holdfast.Error as error:
        print("the guest's calls end with", type(error).__name__)
    codes = [server.wait(100) for server in servers]
    [step] = place.next_run_reads("step", nodes=1)
    print(
        "exit codes", codes, "| last acknowledged step", acknowledged, "| the next run reads", step
    )
    if codes == [0] * 6 and int(step) < acknowledged:
        return f"the job closed in good order with its last snapshot, and {acknowledged - int(step)} acknowledged puts are gone"


main(scenario)
