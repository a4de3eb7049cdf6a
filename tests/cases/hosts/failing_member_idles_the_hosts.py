"""Under ssh, a member always fails, and the job does not end by itself, name it, and save its data."""

# Needs: root.

from site_without_slurm import Site


def scenario(site):
    site.boot("ssh", 3)
    code, output = site.play_script(
        "holdfast launch $VIA --job fails --members 3 sh -c 'exit $((HOLDFAST_MEMBER == 1 ? 7 : 0))'"
    )
    return (
        (code != 7 and f"the exit code is {code}")
        or ("member 1 kept failing" not in output and "the member is not named")
        or (
            not list(site.folder.glob("holdfast-fails/snapshots/*/manifest*")) and "it is not saved"
        )
    )


Site.play(scenario)
