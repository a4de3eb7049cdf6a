"""`run` fails a job that is saved, if its program fell back on an older snapshot in another `dir`.

One bit of the newest snapshot is wrong. In the control both tries use HOLDFAST_DIR.
"""

from falling_back import run_with_fallback
from saving import CONTROL, main

main(lambda place: run_with_fallback(place, place.dir if CONTROL else place.dir + "-second"))
