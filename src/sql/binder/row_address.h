#pragma once

#include "sql/binder/scope.h"

// The system column ctid.
namespace tessera {

// Gives the last relation of `scope` that column, if it is a table.
void add_row_address(Scope& scope);
// Returns the tableoid of `relation`, which has `has_row_address`.
ExpressionPtr make_table_oid(const Scope::Relation& relation);
// Returns the ctid of `relation`, which has `has_row_address`.
ExpressionPtr make_row_address(const Scope::Relation& relation);
// Whether `expression`, which can be null, has the ctid of a table without a primary key. The
// filter of a scan cannot evaluate that, because it sees only the table's columns.
bool uses_stored_key(const ExpressionPtr& expression);

// If `address` is the ctid of a table whose primary key has one column, returns that column, and
// the value that it has at the address or array of addresses `other`. Their equality follows from
// that of the addresses, and can use the key. The result is empty if `other` cannot be repeated.
ExpressionList derive_key_operands(const ExpressionPtr& address, const ExpressionPtr& other);

}  // namespace tessera
