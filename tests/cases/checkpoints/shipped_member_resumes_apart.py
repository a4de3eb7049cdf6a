"""The shipped examples/slurm/member.f90, unchanged, hangs after a restart and then ends with a
wrong result.
"""

import contextlib
import os
import signal
import subprocess
import time

from job import BUILD, CONTROL, run

CYCLES = 6


def scenario(job):
    program = job.root + "/member"
    subprocess.run(
        [
            "mpifort.mpich",
            "examples/slurm/member.f90",
            f"-J{job.root}",
            "-o",
            program,
            f"-I{BUILD}/fortran",
            f"-L{BUILD}/lib",
            f"-Wl,-rpath,{BUILD}/lib",
            "-lholdfast_fortran",
            "-lholdfast",
        ],
        check=True,
    )
    reader = job.ranks(3)[0]
    started = []

    def pid(tag, part):
        return int(open(f"{job.root}/{tag}.{part}").read())

    def member(tag, seconds, name="1", second_dir=job.dir):
        script = (
            f"echo $$ > {job.root}/{tag}.$PMI_RANK; [ $PMI_RANK = 1 ] && export HOLDFAST_DIR={second_dir}; "
            f"exec {program} {CYCLES} {seconds}"
        )
        started.append(
            (
                tag,
                subprocess.Popen(
                    ["mpiexec.mpich", "-launcher", "fork", "-n", "2", "sh", "-c", script],
                    text=True,
                    env=job.quiet_env(member=name, retry_for=30),
                    stdin=subprocess.DEVNULL,
                    stdout=subprocess.PIPE,
                    stderr=subprocess.DEVNULL,
                ),
            )
        )
        return started[-1][1]

    def end(tag, process):
        for part in (0, 1) if process.poll() is None else ():
            with contextlib.suppress(OSError):
                os.kill(pid(tag, part), signal.SIGKILL)
        process.wait()

    def result(process):
        return process.communicate(timeout=30)[0].split()[-1]

    def until_latest(step):
        assert (
            reader(
                f"saved = store.checkpoints('member/1', 2)\nwhile saved.latest() != {step}: time.sleep(0.02)",
                20,
            )
            is None
        )

    try:
        right = result(member("calm", 0))
        reader.must("store.erase_prefix('member/1').wait(); None")
        old = member("old", 2)
        until_latest(1)
        time.sleep(1)
        os.kill(pid("old", 1), signal.SIGSTOP)
        time.sleep(2)  # Its node stalls. Part 0 puts step 2.
        os.kill(pid("old", 0), signal.SIGSTOP)
        # Part 1 of the new member is slow to attach: its path to the job's directory appears late.
        new = member("new", 0, second_dir=job.root + "/late")
        print(new.stdout.readline().strip())
        if not CONTROL:
            os.kill(pid("old", 1), signal.SIGCONT)
            until_latest(2)
        end("old", old)
        os.symlink(job.dir, job.root + "/late")
        try:
            got = result(new)
            hung = False
        except subprocess.TimeoutExpired:
            hung = True
            end("new", new)
            print("the restarted member hangs; it is ended, and started once more")
            got = result(member("last", 0))
        print(f"it ends with {got}; a calm run ends with {right}")
        return (
            hung or got != right
        ) and f"member.f90 hung: {hung}; its result is wrong: {got != right}"
    finally:
        for tag, process in started:
            end(tag, process)


run(scenario)
