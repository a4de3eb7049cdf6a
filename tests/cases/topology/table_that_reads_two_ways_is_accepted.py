"""A topology table is read, though only the meaning of its words shows that it is misread.

In the control the tables have marks that give the mistake away.
"""

# Expected to fail: bugs 760, 224 and 647.

from pathlib import Path

from job import CONTROL, run

TABLES = {
    "a placeholder": f"host,rack\nn1,left\nn2,{'unknown' if CONTROL else 'unbekannt'}\nn3,right\n",
    "a shifted column": f"Node {'Name' if CONTROL else 'Label'} Chassis Slot OS\n"
    + "".join(f"n{n} c0 {n} Debian 12\n" for n in (1, 2, 3)),
    "two spellings": f"host,rack\nn1,Süd\nn2,{'Süd.' if CONTROL else 'Sud'}\nn3,Nord\n",
}


def scenario(job):
    def is_read(text):
        (table := Path(job.root, "table")).write_text(text)
        return "topology file" not in job.tool("plan", "--topology", table)[1]

    return [name for name, text in TABLES.items() if is_read(text)]


run(scenario)
