#pragma once

#include "sql/plan/expression.h"
#include "sql/plan/expression.pb.h"

// Single expression nodes, for plan fragments and for the catalog.
namespace tessera {

void encode_type(DataType type, proto::ValueType& message);
DataType decode_type(const proto::ValueType& message);

// Sets every field except `children`.
void encode_expression_node(const Expression& node, proto::ExpressionNode& message);
// The caller sets `children` and `session_function`, and then calls make_expression. Throws 08P01
// for an unknown function or cast.
Expression decode_expression_node(const proto::ExpressionNode& message);

}  // namespace tessera
