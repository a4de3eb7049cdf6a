# Python stored a ctypes array of pointers as addresses

Rank: 1. Status: fixed. Tests: `users.conversions`.

**Found by** a model reviewing the clients. A `get_into` then filled such an array with another process's addresses.

**Cause.** A buffer's format was searched only for Python objects.

**Fix.** Every code for a pointer is refused. ctypes describes unions and packed structures as plain bytes, so their fields are searched instead.
