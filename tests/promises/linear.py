"""Searches for an order of one key's calls that a single variable could have produced.

The model knows values only. Versions decide which branch is tried first and nothing else, so wrong
versions can slow the search but cannot make it accept a history.
"""

from __future__ import annotations

from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from record import NEVER

State = str | None
"""The name of the key's value, or None while it is absent."""


@dataclass(frozen=True)
class Step:
    begin: float
    # NEVER if the call was not answered. It may then take effect at any later time, or not at all.
    end: float
    # The state must be one of `among`, if that is given, and none of `outside`.
    among: tuple[State, ...] | None = None
    outside: tuple[State, ...] = ()
    writes: bool = False
    value: State = None
    # A counter's write. If `value` is given too, the sum must be that.
    amount: int | None = None
    hint: float = NEVER
    text: str = ""

    def allows(self, state: State) -> bool:
        if self.amount is not None and self.value is not None:
            return self.after(state) == self.value
        return (self.among is None or state in self.among) and state not in self.outside

    def after(self, state: State) -> State:
        if self.amount is not None:
            return str(int(state or 0) + self.amount)
        return self.value if self.writes else state

    def needs(self) -> State:
        return self.among[0] if self.among and len(self.among) == 1 and self.end < NEVER else None


Position = tuple[int, tuple[int, ...], State]
"""How many steps have begun, those of them that are not yet placed, and the state."""


class Search:
    def __init__(self, steps: Sequence[Step]) -> None:
        self.steps = sorted(steps, key=lambda step: step.begin)
        self.furthest: Position = (0, (), None)
        values = [step.value for step in steps if step.writes and step.amount is None]
        named = [value for value in values if value is not None]
        is_register = len(set(named)) == len(named) and all(s.amount is None for s in steps)
        # A value that is written once never returns, so it must outlast the steps that need it.
        self._last_need: dict[State, int] = {}
        if is_register:
            self._last_need = {step.needs(): index for index, step in enumerate(self.steps)}
            self._last_need.pop(None, None)

    def _coast(self, begun: int, waiting: Sequence[int], state: State) -> Position:
        """Places every read that fits now, which can never be wrong, and admits what may follow."""
        steps = self.steps
        kept = [i for i in waiting if steps[i].writes or not steps[i].allows(state)]
        limit = min((steps[i].end for i in kept), default=NEVER)
        while begun < len(steps) and steps[begun].begin <= limit:
            if steps[begun].writes or not steps[begun].allows(state):
                kept.append(begun)
                limit = min(limit, steps[begun].end)
            begun += 1
        return begun, tuple(kept), state

    def _moves(self, position: Position) -> Iterator[Position]:
        begun, waiting, state = position
        steps = self.steps
        choices = [i for i in waiting if steps[i].writes and steps[i].allows(state)]
        if state in self._last_need:
            needers = [i for i in waiting if steps[i].needs() == state]
            if self._last_need[state] >= begun or len(needers) > 1:
                return
            choices = [i for i in choices if not needers or i in needers]
        for index in sorted(choices, key=lambda i: (steps[i].hint, steps[i].end)):
            yield self._coast(begun, [i for i in waiting if i != index], steps[index].after(state))

    def run(self, patience: int = 300_000) -> bool | None:
        """Whether there is such an order. None after `patience` dead ends with no verdict."""
        visited: set[Position] = set()
        stack = [iter([self._coast(0, (), None)])]
        while stack:
            position = next(stack[-1], None)
            if position is None:
                stack.pop()
                if (patience := patience - 1) < 0:
                    return None
            elif position not in visited:
                begun, waiting, _ = position
                if begun == len(self.steps) and all(self.steps[i].end == NEVER for i in waiting):
                    return True
                if (begun, -len(waiting)) > (self.furthest[0], -len(self.furthest[1])):
                    self.furthest = position
                visited.add(position)
                stack.append(self._moves(position))
        return False

    def obstacle(self) -> str:
        _, waiting, state = self.furthest
        first = sorted((self.steps[i] for i in waiting), key=lambda step: step.end)[:3]
        return f"with the value {state}, nothing explains " + "; ".join(s.text for s in first)
