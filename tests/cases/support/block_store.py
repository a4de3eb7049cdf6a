"""A job of servers that saves itself, and has some blocks."""

import glob

import holdfast
from saving import HOLDFAST

BLOCKS = {f"member/{index}": bytes([index]) * 200_000 for index in range(12)}


def preloading(library):
    return ["sh", "-c", f'LD_PRELOAD="$LD_PRELOAD {library}" exec "$@"', "-"]


def put(place, values):
    with holdfast.attach(dir=place.dir, timeout=30, retry_for=30) as store:
        for key, value in values.items():
            store.put(key, value)


def serve(place, prefix=(), blocks=BLOCKS, **settings):
    ranks = place.ranks(3, [*prefix, HOLDFAST, "serve"], **place.saving(**settings))
    put(place, blocks)
    return ranks


def save(place, *arguments, **settings):
    code, text = place.tool("snapshot", *arguments, **settings)
    assert code == 0, text


def stop(place, ranks):
    assert place.tool("serve", "--stop")[0] == 0
    assert [rank.wait(60) for rank in ranks] == [0] * len(ranks)


def fault_in(snapshot, values=BLOCKS):
    try:
        saved = holdfast.open_snapshot(snapshot)
        wrong = [key for key, value in values.items() if key not in saved or saved[key] != value]
    except holdfast.Error as error:
        return str(error)
    return wrong and f"{snapshot} lacks the values of {wrong}"


def faults_of_kept(place):
    return [fault_in(snapshot) for snapshot in sorted(glob.glob(place.saved + "/snapshot-*"))]


def damage_a_pack(snapshot):
    with open(glob.glob(snapshot + "/*.blocks")[0], "r+b") as pack:
        pack.seek(100)
        pack.write(b"damage")
