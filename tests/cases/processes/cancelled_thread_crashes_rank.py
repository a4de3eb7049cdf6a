"""`pthread_cancel` on a thread that waits in `holdfast_wait` crashes the rank."""

import sys
import tempfile

from compiled import build, job

PROGRAM = """
#include <holdfast/holdfast.h>
#include <pthread.h>
#include <unistd.h>
static holdfast_store* store;
static void* listen_for_stop(void* unused) { holdfast_wait(store, "stop", 4, 0, HOLDFAST_FOREVER); return unused; }
int main(int count, char** arguments) {
  pthread_t listener;
  if (holdfast_open(NULL, &store).status != HOLDFAST_OK) return 2;
  pthread_create(&listener, NULL, listen_for_stop, NULL);
  usleep(300000);
  if (count > 1) holdfast_put(store, "stop", 4, "", 0); else pthread_cancel(listener);
  pthread_join(listener, NULL);
  return holdfast_close(store, 10).status;
}
"""
with tempfile.TemporaryDirectory() as folder:
    code, out, err = job(5, build(folder, "listener.c", PROGRAM), *sys.argv[1:])
print(f"exit code {code}; {err.count('died of signal')} of 5 ranks died of a signal")
sys.exit(1 if "died of signal" in err else 0 if code == 0 else 2)
