"""A snapshot whose seal was lifted passes for complete, if the disk does not take its mark.

In the control the job closes instead of dying.
"""

# Expected to fail: bug 5121.

from lifted_seal import scenario
from saving import main

NO_MARK = r"""
#include <errno.h>
void* fopen(const char*, const char*);
void* fopen64(const char* path, const char* mode) {
  if (!strstr(path, "/reopened")) return fopen(path, mode);
  errno = ENOSPC;
  return 0;
}
"""

main(lambda place: scenario(place, NO_MARK))
