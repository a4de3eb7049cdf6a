"""`run` exits with 0 though its directory could show that a store of its program's ended unsaved.

The program closes one store. It then opens another as on another machine, and quits. The directory
is emptied before that, and a third store takes its place; or it is emptied meanwhile, and the record is put
back. In the control every store is closed, and the job must succeed.
"""

# Needs: root.

import subprocess
import sys

from place import CONTROL, HOLDFAST, Place

PROLOGUE = """
set -e; first() { "$0" -Bc "import holdfast; holdfast.open().close()"; }
afar() {
  unshare --net bash -c 'ip link set lo up; unset ${!HOLDFAST_LAUNCH_@}; exec "$@"' - "$0" -Bc "
import holdfast, os, time
(store := holdfast.open()).put('key', b'value')
$1"
}
"""
ENDING = "store.close()" if CONTROL else "os._exit(0)"
RESTORED = """os.system('rm -r \\$HOLDFAST_DIR/*')
while not os.path.exists(os.environ['HOLDFAST_DIR'] + '/holdfast.job'): time.sleep(0.05)"""
SCRIPTS = {
    "before": f'''first; rm -r "$HOLDFAST_DIR"/*; afar "{ENDING}"; rm "$HOLDFAST_DIR"/holdfast.job; first''',
    "meanwhile": f'''first; afar "{RESTORED}\n{ENDING}"''',
}


def scenario(place):
    faults = []
    for when, script in SCRIPTS.items():
        folder = f"{place.root}/{when}"
        done = subprocess.run(
            [HOLDFAST, "run", "--nodes=1", "--", "bash", "-c", PROLOGUE + script, sys.executable],
            env=place.env(dir=folder + "/job", snapshot_dir=folder + "/saved", log="off"),
            stderr=subprocess.PIPE,
            text=True,
            timeout=60,
        )
        print(done.stderr)
        assert "exited with code" not in done.stderr
        if (done.returncode == 0) != CONTROL:
            faults.append(f"emptied {when}, it exits with {done.returncode}")
    return "; ".join(faults)


Place.play(scenario)
