"""What this device's programs tend to do next. Work is done ahead only while it is mostly used."""

import msgspec

_MEMORY = 0.95


class Habit(msgspec.Struct, array_like=True):
    """How often something has followed lately."""

    followed: float = 0.0
    chances: float = 1.0

    def expect(self, least: float) -> bool:
        """Count a chance, and say whether it is at least that likely to be taken."""
        likely = self.followed >= least * self.chances
        self.followed, self.chances = self.followed * _MEMORY, self.chances * _MEMORY + 1
        return likely

    def note(self) -> None:
        self.followed += 1


class Habits(msgspec.Struct, array_like=True):
    edits_after_reading: Habit = msgspec.field(default_factory=lambda: Habit(followed=1))
    edits_nearby: Habit = msgspec.field(default_factory=Habit)
