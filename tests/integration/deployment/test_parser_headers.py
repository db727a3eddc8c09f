"""The parser reads libpg_query's nodes through the headers of another PostgreSQL release."""

import re
from pathlib import Path

HEADER_DIRECTORY = Path("/usr/include/postgresql/15/server/nodes")
SCHEMA_PATH = Path("/usr/include/pg_query/pg_query.proto")
PARSER_DIRECTORY = Path(__file__).parents[3] / "src/sql/parser"
# The schema does not have the fields of their structs.
VALUE_NODES = {"Node", "Integer", "Float", "Boolean", "String", "BitString", "A_Const"}


def read_source(paths):
    text = "".join(path.read_text() for path in paths)
    return re.sub(r"/\*.*?\*/|//[^\n]*|\"[^\"\n]*\"", "", text, flags=re.DOTALL)


def list_definitions(schema_keyword, header_keyword):
    """Yields the name and both bodies of each type that the schema and the headers define."""
    headers = read_source(HEADER_DIRECTORY / f"{name}.h"
                          for name in ("nodes", "parsenodes", "primnodes", "lockoptions"))
    header_bodies = {name: body for body, name in re.findall(
        rf"typedef {header_keyword} ?\w*\s*\{{([^{{}}]*)\}}\s*(\w+);", headers)}
    for name, body in re.findall(rf"^{schema_keyword} (\w+)\s*\{{(.*?)^\}}",
                                 SCHEMA_PATH.read_text(), re.DOTALL | re.MULTILINE):
        if name in header_bodies:
            yield name, body, header_bodies[name]


def list_parser_identifiers():
    return set(re.findall(r"\w+", read_source(PARSER_DIRECTORY.iterdir())))


def test_converted_nodes_have_layout_of_library():
    used_names = list_parser_identifiers() - VALUE_NODES
    layouts = {
        name: (re.findall(r'json_name="(\w+)"', schema_body), re.findall(r"(\w+);", header_body))
        for name, schema_body, header_body in list_definitions("message", "struct")
        if name in used_names}
    assert "SelectStmt" in layouts
    for name, (library_fields, header_fields) in layouts.items():
        assert library_fields == header_fields[header_fields[0] == "type":], name


def test_converted_constants_have_values_of_library():
    used_names = list_parser_identifiers()
    constant_count = 0
    for _, schema_body, header_body in list_definitions("enum", "enum"):
        # The schema starts each enum with a constant of its own.
        library_constants = re.findall(r"(\w+) = \d+", schema_body)[1:]
        for index, constant in enumerate(re.findall(r"(?:^|,)\s*([A-Za-z]\w*)", header_body)):
            if constant in used_names:
                assert library_constants[index:index + 1] == [constant]
                constant_count += 1
    assert constant_count > 100
