#!/usr/bin/env python3
"""Rewrites the tables of README.md from the title, rank and status in each bug's file."""

import re
from pathlib import Path

FOLDER = Path(__file__).parent


def table(title: str, rows: list[str]) -> str:
    return f"## {title}\n\n| Bug | Rank | What went wrong |\n|---|---|---|\n" + "".join(rows)


def main() -> None:
    ranked, fixed = [], []
    bugs = {int(path.name.split("-")[0]): path for path in FOLDER.glob("[0-9]*.md")}
    for number, path in sorted(bugs.items()):
        head = re.match(r"# (.*)\n\nRank: (\d).*?Status: (\w+)", path.read_text())
        assert head, path
        title, rank, status = head.groups()
        row = f"| [{number}]({path.name}) | {rank} | {title} |\n"
        if status in ("open", "partly"):
            ranked.append((rank, number, row))
        else:
            fixed.append(row)
    index = FOLDER / "README.md"
    preface = index.read_text().split("## Open")[0]
    unfixed = [row for *_, row in sorted(ranked)]
    index.write_text(preface + table("Open", unfixed) + "\n" + table("Fixed", fixed))


if __name__ == "__main__":
    main()
