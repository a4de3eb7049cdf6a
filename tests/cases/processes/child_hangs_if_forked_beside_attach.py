"""A child that is forked while another thread has just attached hangs in `exit`, `attach` or a call.

After each `open` or `attach`, 13 of the next 4,096 calls add an exit handler. A child that is forked
during one inherits the C library's lock on those handlers, held. The program adds none itself.

Promise: holdfast.h and docs/startup.md (a process with a store may fork).

With --control the threads use the rank's store, and do not attach. Needs g++.
"""

from forking import play
from place import CONTROL

ATTACH = 'if (auto guest = Store::attach()) (void)guest->get("key")'
play('(void)store.get("key")' if CONTROL else ATTACH, "exit(0)")
