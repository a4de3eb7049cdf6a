"""The guide's ensemble, with the example's own programs and script, on a site without Slurm."""

import hashlib
import os
import shutil

from guide_under_slurm import EXAMPLE, prepare, stall_unless
from site_without_slurm import Site


class GuideSite(Site):
    def start(self, system, wrapper="", options="", **job):
        os.mkdir(built := self.root + "/built")
        member, files, self.calm = prepare(built, wrapper)
        self.boot(system, 8)
        shutil.copytree(EXAMPLE, self.root, dirs_exist_ok=True)
        folders = {"python3": "bin/", "sitecustomize.py": "slow/"}
        for name, text in files.items():
            self.write(folders.get(name, "") + name, text)
        self.line = f"REAL={member} HUNG_AFTER=20 exec bash ensemble.sbatch $VIA --job guide --lost-after 5 {options}"
        self.submit(self.line, **job)

    def await_cycle(self, number):
        self.await_text(f"cycle {number} is analysed", "holdfast-guide*/member-6.out")

    def await_end(self):
        """Without its script, the job ends on another host."""
        self.await_text("all ranks have ended, with exit code 0", "holdfast-guide/launch.out")

    def resume_at_limit(self, system, first_options="", **job):
        """One member cannot finish in the first job. Gives the fault, if there is one."""
        options = f"--resubmit 'touch resubmitted' {first_options}"
        self.start(system, stall_unless("-e resubmitted"), options, **job)
        self.finish()
        if not (self.folder / "resubmitted").exists():
            return "it was not submitted again"
        code, output = self.play_script(self.line.removesuffix(first_options))
        return (
            (code != 0 and "the second job failed")
            or ("resuming from" not in output and "it did not resume")
            or self.wrong_result()
        )

    def wrong_result(self):
        result = self.folder / "depth.nc"
        is_calm = result.exists() and hashlib.sha256(result.read_bytes()).hexdigest() == self.calm
        return not is_calm and "the result is not that of a calm run"
