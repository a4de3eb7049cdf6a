"""A restore from a series fails on every rank if rank 0 can read none of its files.

In the control it can read the manifest, and nothing else.
"""

from saving import main
from unreadable import restore

main(lambda place: restore(place, blind=0, in_series=True))
