"""`run` fails a job that is saved, if its program fell back on an older snapshot after a failed restore.

One bit of the newest snapshot is wrong. In the control the program names the older one at once.
"""

from falling_back import run_with_fallback
from saving import CONTROL, main

main(lambda place: run_with_fallback(place, names_older=CONTROL))
