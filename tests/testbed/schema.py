"""Converts TOML values to dataclasses, and refuses unknown keys and values of the wrong type."""

import dataclasses
import re
import types
import typing
from collections.abc import Mapping
from random import Random
from typing import Any, Literal, NewType, TypeVar

from testbed.errors import ScenarioError

Size = NewType("Size", int)
T = TypeVar("T")


@dataclasses.dataclass(frozen=True)
class Interval:
    """A number, or `[low, high]` for a value that is drawn uniformly."""

    low: float
    high: float

    def draw_value(self, random: Random) -> float:
        return round(random.uniform(self.low, self.high), 3)


def parse_dataclass(cls: type[T], table: object, path: str) -> T:
    field_types = typing.get_type_hints(cls)
    values = {}
    for key, value in _expect_type(table, dict, path).items():
        if key not in field_types:
            raise ScenarioError(f"{path}: unknown key {key!r}; expected {', '.join(field_types)}")
        values[key] = _parse_value(field_types[key], value, f"{path}.{key}")
    try:
        return cls(**values)
    except (TypeError, ValueError) as error:
        raise ScenarioError(f"{path}: {error}") from error


def _parse_value(annotation: Any, value: object, path: str) -> object:
    origin, arguments = typing.get_origin(annotation), typing.get_args(annotation)
    if origin in (types.UnionType, typing.Union):
        return _parse_value(arguments[0], value, path)
    if origin is Literal:
        if value not in arguments:
            raise ScenarioError(f"{path}: {value!r} is not one of {arguments}")
        return value
    if origin is tuple:
        items = enumerate(_expect_type(value, list, path))
        return tuple(_parse_value(arguments[0], item, f"{path}[{index}]") for index, item in items)
    if origin is Mapping:
        entries = _expect_type(value, dict, path).items()
        return {key: _parse_value(arguments[1], item, f"{path}.{key}") for key, item in entries}
    return _parse_simple_value(annotation, value, path)


def _parse_simple_value(annotation: Any, value: object, path: str) -> object:
    if annotation is Size:
        return _parse_size(value, path)
    if annotation is Interval:
        return _parse_interval(value, path)
    if annotation is float:
        return _parse_number(value, path)
    if dataclasses.is_dataclass(annotation):
        return parse_dataclass(typing.cast(type[object], annotation), value, path)
    if annotation is int:
        _parse_number(value, path)
    return _expect_type(value, annotation, path)


def _expect_type(value: object, expected: type[T], path: str) -> T:
    if not isinstance(value, expected):
        raise ScenarioError(f"{path}: expected {expected.__name__}, got {value!r}")
    return value


def _parse_number(value: object, path: str) -> float:
    if isinstance(value, bool) or not isinstance(value, int | float) or not value >= 0:
        raise ScenarioError(f"{path}: expected a non-negative number, got {value!r}")
    return float(value)


def _parse_size(value: object, path: str) -> int:
    match = re.fullmatch(r"(\d+)([KMGT]?)", str(value))
    if not match:
        raise ScenarioError(f"{path}: expected a size such as '30M', got {value!r}")
    return int(match[1]) << 10 * ["", "K", "M", "G", "T"].index(match[2])


def _parse_interval(value: object, path: str) -> Interval:
    bounds = value if isinstance(value, list) else [value, value]
    if (
        len(bounds) != 2
        or any(type(b) not in (int, float) for b in bounds)
        or bounds[0] > bounds[1]
    ):
        raise ScenarioError(f"{path}: expected a number or [low, high], got {value!r}")
    return Interval(*bounds)
