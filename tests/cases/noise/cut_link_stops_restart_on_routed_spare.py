"""A rank cannot restart on a spare in another subnet, if its link to any one node is cut.

recovery.md says that a dead rank can start again on a spare, and that all is routed around a bad
link. This spare reaches six of the seven living ranks. Its `open` waits for the whole timeout, and
then blames the network. A restart in the job's own subnet joins at once, with such a cut.

The control cuts no link. Needs root.
"""

# Needs: root.

import time

from lab import CONTROL, run, say

DEAD, CUT = 7, 2


def scenario(job):
    ranks = job.launch(8, wired=True)
    assert ranks[0]("put", "key", b"value")
    spare = job.switch.plug("spare")
    job.switch.ip("addr add 10.10.0.1/24 dev hub")
    job.switch.sh("sysctl", "-qw", "net.ipv4.ip_forward=1", "net.ipv4.conf.hub.send_redirects=0")
    spare.connect("10.10.0.2/24")
    spare.ip("route add 10.9.0.0/16 via 10.10.0.1")
    for host in job.hosts:
        host.ip("route add 10.10.0.0/24 via 10.9.255.1")
    if not CONTROL:
        rule = "type filter hook input priority 0; ip saddr 10.10.0.2 drop;"
        job.hosts[CUT].nft(f"table ip cut {{ chain input {{ {rule} }}; }}\n")
    ranks[DEAD].kill()
    time.sleep(1)
    began = time.monotonic()
    env = job.env(rank=DEAD, size=8, node="spare", domain="d3", address="10.10.0.2", timeout=20)
    answer = job.add(env, prefix=spare.prefix).answer(40)
    say(f"after {time.monotonic() - began:.1f} s:", answer)
    return answer != "open" and answer


if __name__ == "__main__":
    run(scenario)
