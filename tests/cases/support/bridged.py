"""Three hosts on a bridge, for the processes of procs.py. Host h has the address 10.78.0.(h + 1)."""

from network import Switch


class Bridged:
    def __init__(self, job):
        self.job = job
        self.hosts = [Switch("10.78.0.1/24")]
        for h in (1, 2):
            self.hosts.append(self.hosts[0].plug(f"v{h}"))
            self.hosts[h].connect(f"10.78.0.{h + 1}/24")

    def process(self, h, **settings):
        each = self.job.process(address=f"10.78.0.{h + 1}", **settings)
        space = f"os.open({self.hosts[h].path!r}, 0)"
        each.must(f"import ctypes, os; assert ctypes.CDLL(None).setns({space}, 0) == 0")
        return each

    def cut(self, h, other):
        address = f"10.78.0.{other + 1}"
        self.hosts[h].nft(
            f"table ip t {{ chain i {{ type filter hook input priority 0; ip saddr {address} drop; }};"
            f" chain o {{ type filter hook output priority 0; ip daddr {address} drop; }}; }}\n"
        )
