#pragma once

#include "sql/binder/statement_state.h"
#include "sql/parser/parser.h"

namespace tessera {

// Returns `statement`, which `state` has just bound with a ViewRecorder, as stored text. Adds the
// types and functions that it uses to `owner`. The placeholders of relations are unresolved.
std::string write_stored_query(StatementState& state, const ast::Statement& statement,
                               RelationDescriptor& owner);

// Formats the stored statements of `text` with `hooks`, to which each placeholder is an identifier.
std::string rewrite_stored_statements(const std::string& text, const FormatHooks& hooks);

// An output or a FROM item without an alias has the name of the function that it calls. Before the
// function `oid` is renamed, this gives them the alias `old_name` in the list_query_texts of
// `owner`.
void add_call_aliases(RelationDescriptor& owner, uint32_t oid, const std::string& old_name);

}  // namespace tessera
