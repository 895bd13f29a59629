"""The messages of the Remote Execution API that the client uses, as in reapi/src/main/protobuf.

They are built at import, in a private descriptor pool, since generated code depends on the version of protobuf and
conflicts with other clients of that API in the same process.
"""

from typing import Any

from google.protobuf import message_factory
from google.protobuf.descriptor_pb2 import FieldDescriptorProto, FileDescriptorProto

# For each field: its number, its name, and a scalar type or a message's name. A list is a repeated field.
_SCHEMA: dict[str, list[tuple[int, str, str | list[str]]]] = {
    "Digest": [(1, "hash", "string"), (2, "size_bytes", "int64")],
    "FileNode": [(1, "name", "bytes"), (2, "digest", "Digest"), (4, "is_executable", "bool")],
    "DirectoryNode": [(1, "name", "bytes"), (2, "digest", "Digest")],
    "SymlinkNode": [(1, "name", "bytes"), (2, "target", "bytes")],
    "Directory": [(1, "files", ["FileNode"]), (2, "directories", ["DirectoryNode"]), (3, "symlinks", ["SymlinkNode"])],
    "Status": [(1, "code", "int32"), (2, "message", "string")],
    "UpdateItem": [(1, "digest", "Digest"), (2, "data", "bytes")],
    "UpdateResult": [(1, "digest", "Digest"), (2, "status", "Status")],
    "ReadResult": [(1, "digest", "Digest"), (2, "data", "bytes"), (3, "status", "Status")],
    "BatchUpdateBlobsRequest": [(1, "instance_name", "string"), (2, "requests", ["UpdateItem"])],
    "BatchUpdateBlobsResponse": [(1, "responses", ["UpdateResult"])],
    "BatchReadBlobsRequest": [(2, "digests", ["Digest"])],
    "BatchReadBlobsResponse": [(1, "responses", ["ReadResult"])],
}


def _build_classes() -> dict[str, Any]:
    file = FileDescriptorProto(name="epochstore/client.proto", package="epochstore", syntax="proto3")
    for message_name, fields in _SCHEMA.items():
        message = file.message_type.add(name=message_name)
        for number, name, field_type in fields:
            field = message.field.add(number=number, name=name, label=FieldDescriptorProto.LABEL_OPTIONAL)
            if isinstance(field_type, list):
                field.label = FieldDescriptorProto.LABEL_REPEATED
                field_type = field_type[0]
            if field_type in _SCHEMA:
                field.type = FieldDescriptorProto.TYPE_MESSAGE
                field.type_name = f".epochstore.{field_type}"
            else:
                field.type = FieldDescriptorProto.Type.Value(f"TYPE_{field_type.upper()}")
    classes = message_factory.GetMessages([file])
    return {name: classes[f"epochstore.{name}"] for name in _SCHEMA}


MESSAGES = _build_classes()
