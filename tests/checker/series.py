"""A value that changes at known times."""

import math
from bisect import bisect_left, bisect_right
from typing import Generic, TypeVar

T = TypeVar("T")


class Series(Generic[T]):
    def __init__(self, initial_value: T) -> None:
        self.times = [-math.inf]
        self.values = [initial_value]

    def append(self, time_s: float, value: T) -> None:
        if value != self.values[-1]:
            self.times.append(max(time_s, self.times[-1]))
            self.values.append(value)

    def get_value(self, time_s: float) -> T:
        return self.values[bisect_right(self.times, time_s) - 1]

    def list_values(self, begin_s: float, end_s: float) -> list[T]:
        """Returns every value that holds at some time of the closed interval."""
        return self.values[bisect_left(self.times, begin_s) - 1 : bisect_right(self.times, end_s)]

    def list_times(self, value: T) -> list[float]:
        """Returns the times at which it changed to `value`."""
        changes = zip(self.times[1:], self.values[1:], strict=True)
        return [time_s for time_s, new_value in changes if new_value == value]
