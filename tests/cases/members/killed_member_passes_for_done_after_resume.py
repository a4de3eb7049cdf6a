"""A hung member is given up and killed. The store then dies and resumes, which should restart all members. That one is called "done" without running, and the job exits with 0. It is the same under Slurm.

In the control the member is given up for exiting with 1, so nothing has to kill it.
"""

# Needs: root.

from place import CONTROL
from site_without_slurm import Site

MEMBER = f"""
import os, sys, time, holdfast
member = os.environ["HOLDFAST_MEMBER"]
with holdfast.attach(retry_for=60) as store:
    if member == "2" and not os.path.exists("mended"):
        sys.exit(1) if {CONTROL} else time.sleep(1000)
    while not os.path.exists("finish"):
        store.alive(), time.sleep(0.1)
    store.put(f"result/{{member}}", b"precious")
"""


def scenario(site):
    site.boot("ssh", 3)
    site.write("member.py", MEMBER)
    site.submit(
        "HOLDFAST_SNAPSHOT_DIR=$PWD/saved HOLDFAST_SNAPSHOT_EVERY=3 "
        "holdfast launch $VIA --job lab --hung-after 3 --members 3 $PYTHON member.py"
    )
    site.await_text("giving it up")
    site.run("n0", "sleep 3")
    site.write("mended", "")
    for host in site.names:
        site.run(host, "kill -KILL $(pgrep -f 'holdfast serv[e]$')")
    site.await_text("restarting all members")
    site.write("finish", "")
    code = site.finish(60)
    print(site.tool("status", "--members", dir=f"{site.root}/holdfast-lab")[1])
    value = site.tool("get", "result/2", "--snapshot", f"{site.root}/saved")[1]
    return (
        code == 0
        and value != "precious"
        and "the job succeeded, though member 2 never did its work"
    )


Site.play(scenario)
