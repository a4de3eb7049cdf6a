"""After one start that timed out, the restarts of `--respawn` fail at once with its error."""

from saving import BUILD, CONTROL, HOLDFAST, main

RANK = f'[ "$HOLDFAST_RANK.$HOLDFAST_RESTARTS" != 5.0 ] || sleep {2 if CONTROL else 6}; exec "$0"'


def scenario(place):
    command = ["--nodes", "6", "--respawn", "--", "sh", "-c", RANK, BUILD + "/bin/ring_c"]
    job = place.start([HOLDFAST, "run", *command], timeout=4)
    code = job.wait(60)
    print(job.output())
    return code != 0 and "one late rank, which was there for the second try, failed the job"


main(scenario)
