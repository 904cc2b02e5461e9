"""The comparison's results, as a file and as Markdown tables."""

from __future__ import annotations

import dataclasses
import json
import statistics
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

JOINS, TRANSFERS = "Whole join", "Transfer alone"
SHARDS, SIZES = "Forced shard counts, on the mixed links", "Sizes, from three donors"
BOUND, AUTOMATIC = "physical bound", "automatic"
_FIRST_ROWS = BOUND, "Swarmfill,", "Swarmfill", "..."


@dataclass
class Cell:
    table: str
    row: str
    column: str
    times_ms: list[float] = field(default_factory=list)
    setting: str = ""
    machine_limited: int = 0  # runs
    failures: list[str] = field(default_factory=list)

    @property
    def median_ms(self) -> float:
        return statistics.median(self.times_ms)

    def __str__(self) -> str:
        if not self.times_ms:
            return "failed" if self.failures else "skipped"
        text = f"{self.median_ms:,.0f}"
        if self.row != BOUND:
            text += f" ({max(self.times_ms):,.0f})" if len(self.times_ms) > 1 else " (one run)"
        failed = f", {len(self.failures)} failed" if self.failures else ""
        return text + "*" * bool(self.machine_limited) + failed


@dataclass
class Results:
    machine: str
    cells: list[Cell] = field(default_factory=list)

    def cell(self, table: str, row: str, column: str) -> Cell:
        """An empty one, in the place of any earlier one."""
        cells = {(each.table, each.row, each.column): each for each in self.cells}
        cells[table, row, column] = fresh = Cell(table, row, column)
        self.cells = list(cells.values())
        return fresh

    def table(self, title: str) -> dict[str, dict[str, Cell]]:
        rows: dict[str, dict[str, Cell]] = {}
        for each in sorted(
            self.cells, key=lambda x: [not x.row.startswith(y) for y in _FIRST_ROWS]
        ):
            if each.table == title:
                rows.setdefault(each.row, {})[each.column] = each
        return rows

    def save(self, path: Path) -> None:
        path.write_text(json.dumps(dataclasses.asdict(self), indent=1))

    @classmethod
    def load(cls, path: Path) -> Results:
        saved = json.loads(path.read_text())
        return cls(saved["machine"], [Cell(**each) for each in saved["cells"]])

    def markdown(self) -> str:
        return "\n".join(self._lines()) + "\n"

    def _lines(self) -> Iterator[str]:
        yield f"Milliseconds: median (worst). {self.machine}."
        yield "A star marks a cell in which the machine set the pace of a run."
        for title in JOINS, TRANSFERS, SHARDS, SIZES:
            if rows := self.table(title):
                columns = list(dict.fromkeys(name for row in rows.values() for name in row))
                yield f"\n| {' | '.join([title, *columns])} |\n| --- |{' ---: |' * len(columns)}"
                for name, row in rows.items():
                    yield f"| {' | '.join([name, *(str(row.get(x, '')) for x in columns)])} |"
        yield ""
        for title in JOINS, TRANSFERS:
            for name, row in self.table(title).items():
                if best := [f"{x.column}: {x.setting}" for x in row.values() if x.setting]:
                    yield f"- Best settings of {name}. {'; '.join(best)}."
        for each in self.cells:
            for failure in each.failures:
                yield f"- Failed: {each.row}, {each.column}: {failure.splitlines()[-1]}"
