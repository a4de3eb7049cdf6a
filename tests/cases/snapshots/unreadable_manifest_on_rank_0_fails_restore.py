"""A restore fails on every rank if rank 0 can read none of the snapshot.

In the control it can read the manifest, and nothing else.
"""

from saving import main
from unreadable import restore

main(lambda place: restore(place, blind=0))
