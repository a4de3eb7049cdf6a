"""The comparison's runs as a CSV file, a table and a plot."""

import csv
import statistics
import subprocess
from dataclasses import astuple, dataclass
from pathlib import Path

PEER = "valkey"
VALUE_BYTES = {"64k": 64 << 10, "1m": 1 << 20, "8m": 8 << 20}
COLOURS = {
    PEER: "#999999",
    "hf3": "#0072b2",
    "hf": "#56b4e9",
    "lease": "#009e73",
    "tcp": "#e69f00",
    "old3": "#cc79a7",
}
TITLES = {
    PEER: "Valkey, 3 copies",
    "old3": "Earlier Holdfast, 3 copies",
    "hf3": "Holdfast, 3 copies",
    "hf": "Holdfast, default copies",
    "lease": "Holdfast, 3 copies, leased reads",
    "tcp": "Plain TCP streams",
}


@dataclass(frozen=True)
class Row:
    """One run."""

    case: str
    system: str
    setup: str
    calls_per_s: int
    p99_us: int
    cpu_us: float

    def line(self) -> str:
        return ",".join(map(str, astuple(self)))


def read_rows(path: Path) -> list[Row]:
    with path.open(newline="") as file:
        return [
            Row(case, system, setup, int(rate), int(p99), float(cpu))
            for case, system, setup, rate, p99, cpu in csv.reader(file)
        ]


def grouped(rows: list[Row]) -> dict[str, dict[str, list[Row]]]:
    cases: dict[str, dict[str, list[Row]]] = {}
    for row in rows:
        cases.setdefault(row.case, {}).setdefault(row.system, []).append(row)
    return cases


def spread(runs: list[Row]) -> tuple[float, float, float]:
    """The median, worst and best rate."""
    rates = [run.calls_per_s for run in runs]
    return statistics.median(rates), min(rates), max(rates)


def table(rows: list[Row]) -> str:
    lines = [
        "| Case | System | Median (worst to best) | To Valkey | p99, ms | CPU-µs a call |",
        "|---|---|---|---|---|---|",
    ]
    for case, systems in grouped(rows).items():
        size = VALUE_BYTES.get(case.partition("-")[2])
        for system, runs in systems.items():
            rates = spread(runs)
            shown = [f"{rate * size / 1e9:.1f}" if size else f"{rate:,.0f}" for rate in rates]
            cells = [
                case,
                TITLES[system],
                f"{shown[0]} {'GB/s' if size else 'calls/s'} ({shown[1]} to {shown[2]})",
                f"{rates[0] / spread(systems[PEER])[0]:.2f}x" if PEER in systems else "",
                f"{statistics.median(run.p99_us for run in runs) / 1e3:.2f}",
                f"{statistics.median(run.cpu_us for run in runs):.1f}",
            ]
            lines.append(f"| {' | '.join(cells[:4] + ['', ''] if system == 'tcp' else cells)} |")
    return "\n".join(lines)


def plot(rows: list[Row], path: Path) -> None:
    """Each system's rate over Valkey's median; the whiskers span its runs. Needs gnuplot."""
    present = [system for system in TITLES if any(row.system == system for row in rows)]
    data = []
    for case, systems in grouped(rows).items():
        unit = spread(systems[PEER])[0]
        figures = [
            str(rate / unit) if rate else "NaN"
            for system in present
            for rate in (spread(systems[system]) if system in systems else (0, 0, 0))
        ]
        data.append(" ".join([case, *figures]))
    bars = [
        f"$runs using {3 * i + 2}:{3 * i + 3}:{3 * i + 4}:xtic(1) title '{TITLES[system]}' "
        f"linecolor '{COLOURS[system]}'"
        for i, system in enumerate(present)
    ]
    script = [
        "set terminal svg size 900,400 font 'sans,13' background 'white'",
        "set style data histograms; set style histogram errorbars gap 1",
        "set style fill solid border linecolor 'black'; set key above; set grid ytics",
        "set ylabel 'Throughput, as a multiple of Valkey'; set yrange [0:*]; set xtics scale 0",
        "$runs << END",
        *data,
        "END",
        "plot " + ", ".join(bars),
    ]
    picture = subprocess.check_output(["gnuplot"], input="\n".join(script).encode())
    path.write_bytes(picture)
