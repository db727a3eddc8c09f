"""Every change of a released format is gated by a cluster version, or declared compatible."""

import json
import shutil

import pytest

from integration.upgrades.format_inventory import (
    DECLARATIONS_PATH, RELEASED_FORMATS_PATH, SOURCE_DIRECTORY, build_inventory,
    find_undeclared_changes)


def test_format_changes_are_declared():
    templates = find_undeclared_changes(
        SOURCE_DIRECTORY, json.loads(RELEASED_FORMATS_PATH.read_text()),
        DECLARATIONS_PATH.read_text())
    assert not templates, f"gate these, and add to {DECLARATIONS_PATH}:\n\n" + "\n".join(templates)


@pytest.fixture(scope="module")
def inventory():
    return build_inventory(SOURCE_DIRECTORY)


@pytest.fixture
def source_copy(tmp_path):
    return shutil.copytree(SOURCE_DIRECTORY, tmp_path / "src")


def replace_text(path, old_text, new_text):
    assert old_text in path.read_text()
    path.write_text(path.read_text().replace(old_text, new_text, 1))


def test_check_finds_each_kind_of_change(inventory, source_copy):
    for path, old_text, new_text in [
        ("rpc/transport.proto", "message RpcBusyQuery {}", ""),
        ("rpc/transport.proto", "bool is_busy = 1;", "uint32 is_busy = 1; bool is_new = 99;"),
        ("metadata/admin.proto", "LIST_MOVES = 0;", "LIST_MOVES = 0; NEW_KIND = 99;"),
        ("metadata/cluster_map.h", "kWorker, kCoordinator", "kCoordinator, kWorker"),
        ("types/row_codec.cpp", "kRowFormatVersion = ", "kRowFormatVersion = 9"),
        ("types/key_codec.cpp", "namespace tessera {", "// A comment.\nnamespace  tessera {"),
    ]:
        replace_text(source_copy / path, old_text, new_text)
    templates = find_undeclared_changes(source_copy, inventory, "")
    assert [template.split('"')[1] for template in templates] == [
        "AdminRequest.Kind value 99", "RpcBusyQuery", "RpcBusyResponse field 1",
        "RpcBusyResponse field 99", "metadata/cluster_map.h enum NodeRole", "types/row_codec.cpp",
        "types/row_codec.cpp kRowFormatVersion"]


def test_gate_must_be_new_and_used(inventory, source_copy):
    replace_text(source_copy / "rpc/transport.proto", "is_busy = 1;", "is_busy = 1; bool a = 99;")
    [template] = find_undeclared_changes(source_copy, inventory, "")
    replace_text(source_copy / "common/cluster_version.h", "= 0,", "= 0, kNewVersion = 99,")
    assert find_undeclared_changes(source_copy, inventory, template)
    (source_copy / "user.cpp").write_text("ClusterVersion::kNewVersion ClusterVersion::kInitial")
    assert find_undeclared_changes(
        source_copy, inventory, template.replace("kNewVersion", "kInitial"))
    assert not find_undeclared_changes(source_copy, inventory, template)
