"""A restore fails on every rank if one node can read none of the snapshot, not even its manifest.

In the control it can read the manifest, and nothing else.
"""

from saving import main
from unreadable import restore

main(lambda place: restore(place, blind=5))
