"""Gives each chassis of a wired job a switch of its own, with one uplink to the others."""


def give_uplinks(job):
    """Chassis N is cut off by taking the device downN off the hub."""
    for domain in range(job.domains):
        nodes = range(domain, job.nodes, job.domains)
        job.switch.ip(
            f"link add chassis{domain} type bridge",
            f"link set chassis{domain} up",
            f"link add down{domain} type veth peer name up{domain}",
            f"link set down{domain} master hub up",
            f"link set up{domain} master chassis{domain} up",
            *(f"link set port{node} master chassis{domain}" for node in nodes),
        )


def limit_uplinks(job, packets, queue_ms):
    """Each way carries so many packets a second, or as many times 1,514 bytes."""
    rate = packets * 1514
    shape = f"root stab mpu 1514 tbf rate {rate}bps burst 80000 limit {rate * queue_ms // 1000}"
    on_uplinks(job, "add", shape)


def free_uplinks(job):
    on_uplinks(job, "delete", "root")


def on_uplinks(job, verb, shape):
    devices = [f"{way}{domain}" for way in ("up", "down") for domain in range(job.domains)]
    lines = "".join(f"qdisc {verb} dev {device} {shape}\n" for device in devices)
    job.sh(None, "tc", "-batch", "-", text=lines)
