"""The numbers that the sources assign to fields, enumerators, methods and errors."""

import re
import subprocess
from collections.abc import Iterator
from typing import Any

from google.protobuf.descriptor_pb2 import (  # type: ignore[import]
    FieldDescriptorProto,
    FileDescriptorSet,
)

from harness.programs import REPOSITORY


def list_wire_definitions() -> list[str]:
    """Returns one line for each definition, sorted."""
    source = REPOSITORY / "src/common"
    command = ["protoc", f"--proto_path={source}/protocol", "--descriptor_set_out=/dev/stdout"]
    encoded = subprocess.check_output([*command, *source.glob("protocol/wire/*.proto")])
    lines: list[str] = []
    for file in FileDescriptorSet.FromString(encoded).file:
        lines += _describe_types("", file.message_type, file.enum_type)
    for header in source.glob("rpc/*.hpp"):
        methods = re.findall(r"LARKSPUR_DEFINE_RPC\((\w+), (\d+)\)", header.read_text())
        lines += [f"method {name} = {number}" for name, number in methods]
    error_codes = (source / "core/result.hpp").read_text().split("enum class ErrorCode")[1]
    errors = re.findall(r"k(\w+) = (\d+)", error_codes.partition("}")[0])
    return sorted(lines + [f"error {name} = {number}" for name, number in errors])


def _describe_types(prefix: str, messages: Any, enumerations: Any) -> Iterator[str]:
    for enumeration in enumerations:
        for value in enumeration.value:
            yield f"{prefix}{enumeration.name}.{value.name} = {value.number}"
    for message in messages:
        scope = f"{prefix}{message.name}."
        yield from _describe_types(scope, message.nested_type, message.enum_type)
        for field in message.field:
            scalar = FieldDescriptorProto.Type.Name(field.type).removeprefix("TYPE_").lower()
            type_name = field.type_name.removeprefix(".larkspur.wire.") or scalar
            suffix = "[]" if field.label == field.LABEL_REPEATED else "?" * field.proto3_optional
            yield f"{scope}{field.name} = {field.number}: {type_name}{suffix}"
