"""Lists the stored formats and messages of a source tree, and compares them with a release's.

Run as a script, it records this tree as the release (docs/internals/upgrades.md).
"""

import hashlib
import json
import re
import subprocess
import tempfile
import tomllib
from pathlib import Path

from google.protobuf.descriptor_pb2 import FieldDescriptorProto, FileDescriptorSet

DIRECTORY = Path(__file__).resolve().parent
SOURCE_DIRECTORY = DIRECTORY.parents[2] / "src"
RELEASED_FORMATS_PATH = DIRECTORY / "released_formats.json"
DECLARATIONS_PATH = DIRECTORY / "format_changes.toml"

# The sources that define a byte layout without protobuf.
CODEC_PATTERNS = (
    "coordinator/schema/catalog/catalog_rows.*", "metadata/map_file.cpp",
    "metadata/quorum/ceiling_file.*", "metadata/quorum/member_restart_record.h",
    "replication/log/log_entry.*", "replication/log/log_format.*", "replication/log/shard_append.*",
    "replication/restart_proof.h", "rpc/frame.*", "sql/executor/fragment_messages.*",
    "storage/key_format.*", "storage/version_header.*",
    "transaction/participant/bulk/entry_compression.*", "types/array.*", "types/distribution.*",
    "types/jsonb.*", "types/key_codec.*", "types/row_codec.*",
    "cli/backup/segment_reader.*", "coordinator/logical/lsn.h", "sql/binder/inverted_key_types.*",
    "sql/executor/index/posting_lists.*", "storage/pending_version_mask.*", "types/bit_string.*",
    "types/text_search/text_query.*", "types/text_search/text_vector.*",
    "sql/executor/partition_routing.*", "types/postgres_hash.*", "cli/backup/file_envelope.*",
    "storage/manifest_digest.*", "transaction/participant/spill/spilled_row.*",
)
# The headers whose enumerators are stored or sent as numbers.
ENUM_PATTERNS = (
    "catalog/*.h", "common/error_cause.h", "common/lock_mode.h", "metadata/cluster_map.h",
    "sql/plan/*.h", "storage/version_header.h", "transaction/participant/locks/*.h", "types/*.h",
)
VERSION_CONSTANT = re.compile(
    r"constexpr \w+ (k\w*(?:FormatVersion|ProtocolVersion|CheckpointVersion|FunctionRevision))"
    r" = (\d+);")
CLUSTER_VERSION_KEY = "cluster versions"


def read_code(path):
    """Returns the text without comments and includes, with normalized whitespace."""
    return " ".join(re.sub(r"//.*|#include.*", "", path.read_text()).split())


def list_files(source_directory, patterns):
    for pattern in patterns:
        paths = sorted(source_directory.glob(pattern))
        assert paths, f"no file matches {pattern}"
        yield from paths


def list_enums(path):
    for name, body in re.findall(r"enum class (\w+)(?: : \w+)? \{(.*?)\}", read_code(path)):
        yield name, body.strip(" ,")


def list_definitions(scope_name, messages, enums):
    for enum in enums:
        for value in enum.value:
            yield f"{scope_name}{enum.name} value {value.number}", value.name
    for message in messages:
        name = scope_name + message.name
        # The name of a request selects its handler.
        yield name, "message"
        for field in message.field:
            is_repeated = field.label == FieldDescriptorProto.LABEL_REPEATED
            words = ["repeated"] if is_repeated else []
            if field.HasField("oneof_index"):
                words.append(f"oneof {message.oneof_decl[field.oneof_index].name}")
            words.append(field.type_name or FieldDescriptorProto.Type.Name(field.type))
            yield f"{name} field {field.number}", " ".join([*words, field.name])
        yield from list_definitions(f"{name}.", message.nested_type, message.enum_type)


def build_inventory(source_directory):
    """Returns the definition of each item by its key."""
    with tempfile.NamedTemporaryFile() as output:
        subprocess.run(["protoc", f"--proto_path={source_directory}",
                        f"--descriptor_set_out={output.name}",
                        *source_directory.rglob("*.proto")], check=True)
        files = FileDescriptorSet.FromString(output.read()).file
    inventory = {key: definition for file in files
                 for key, definition in list_definitions("", file.message_type, file.enum_type)}
    for path in list_files(source_directory, CODEC_PATTERNS):
        digest = hashlib.sha256(read_code(path).encode()).hexdigest()[:12]
        inventory[str(path.relative_to(source_directory))] = digest
    for path in list_files(source_directory, ENUM_PATTERNS):
        for name, body in list_enums(path):
            key = f"{path.relative_to(source_directory)} enum {name}"
            inventory[key] = f"{inventory[key]}; {body}" if key in inventory else body
    for path in list_files(source_directory, ["**/*.cpp", "**/*.h"]):
        for name, value in VERSION_CONSTANT.findall(path.read_text()):
            inventory[f"{path.relative_to(source_directory)} {name}"] = value
    inventory[CLUSTER_VERSION_KEY] = dict(
        list_enums(source_directory / "common/cluster_version.h"))["ClusterVersion"]
    return inventory


def list_new_gates(source_directory, released_versions, current_versions):
    """Returns the unreleased cluster versions that some code tests for."""
    names = set(re.findall(r"k\w+", current_versions)) - set(re.findall(r"k\w+", released_versions))
    code = "".join(read_code(path) for path in source_directory.rglob("*.cpp"))
    return {name for name in names if f"ClusterVersion::{name}" in code}


def find_undeclared_changes(source_directory, released_inventory, declarations_text):
    """Returns a template of the declaration for each change that lacks a valid one."""
    released, current = dict(released_inventory), build_inventory(source_directory)
    gates = list_new_gates(source_directory, released.pop(CLUSTER_VERSION_KEY),
                           current.pop(CLUSTER_VERSION_KEY))
    declarations = tomllib.loads(declarations_text)
    templates = []
    for key in sorted(released.keys() | current.keys()):
        definition = current.get(key, "removed")
        declaration = declarations.get(key, {})
        is_declared = declaration.get("definition") == definition and (
            declaration.get("gate") in gates or declaration.get("compatible_because"))
        if definition != released.get(key) and not is_declared:
            templates.append(f'["{key}"]\ndefinition = "{definition}"\n'
                             'gate = "kNewVersion"  # Or: compatible_because = "..."\n')
    return templates


if __name__ == "__main__":
    RELEASED_FORMATS_PATH.write_text(
        json.dumps(build_inventory(SOURCE_DIRECTORY), indent=0, sort_keys=True) + "\n")
    DECLARATIONS_PATH.write_text(
        "# Each change since released_formats.json. See docs/internals/upgrades.md.\n")
