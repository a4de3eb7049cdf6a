"""`run` exits with 0 though a rank was killed, if the program opens no store.

In the control that rank fails instead.
"""

# Expected to fail: bug 5126.

from saving import CONTROL, main

PROGRAM = f"""if 1:
    import os
    if os.environ["HOLDFAST_RANK"] == "0": os._exit(7) if {CONTROL} else os.kill(os.getpid(), 9)
"""

main(lambda place: place.run(3, PROGRAM).wait(60) == 0 and "`run` exited with 0")
