#include "sql/plan/expression_codec.h"

#include "common/sql_error.h"
#include "sql/functions/registry.h"
#include "types/defined_types.h"
#include "types/row_codec.h"

namespace tessera {

void encode_type(DataType type, proto::ValueType& message) {
  message.set_oid(get_type_oid(type.id));
  message.set_modifier(type.typmod + 1);
  message.set_collation(static_cast<uint32_t>(type.collation));
  if (is_defined_type(type.id)) message.set_definition(encode_type_definition(type.id));
}

DataType decode_type(const proto::ValueType& message) {
  DataType type(decode_type_definition(message.oid(), message.definition()),
                message.modifier() - 1);
  type.collation = static_cast<Collation>(message.collation());
  return type;
}

void encode_expression_node(const Expression& node, proto::ExpressionNode& message) {
  message.set_kind(static_cast<uint32_t>(node.kind));
  encode_type(node.type, *message.mutable_type());
  message.set_index(node.index);
  if (!node.value.is_null()) encode_value(node.value, *message.mutable_value());
  if (node.function != nullptr) message.set_function_signature(node.function->signature);
  if (node.session_function != nullptr)
    message.set_function_signature(node.session_function->signature);
  if (node.kind == ExpressionKind::kCast) {
    DataType target = node.cast.target;
    target.collation = node.type.collation;
    encode_type(target, *message.mutable_type());
    encode_type(node.cast.source, *message.mutable_cast_source());
    message.set_cast_context(static_cast<uint32_t>(node.cast.context));
  }
}

Expression decode_expression_node(const proto::ExpressionNode& message) {
  Expression node{.kind = static_cast<ExpressionKind>(message.kind()),
                  .type = decode_type(message.type()),
                  .index = message.index()};
  if (std::string_view bytes = message.value(); !bytes.empty()) node.value = decode_value(bytes);
  if (node.kind == ExpressionKind::kCall || node.kind == ExpressionKind::kArrayComparison) {
    node.function = find_function_by_signature(message.function_signature());
    if (node.function == nullptr) {
      throw SqlError(SqlState::kProtocolViolation,
                     "encoded expression uses the unknown function {}",
                     message.function_signature());
    }
  } else if (node.kind == ExpressionKind::kCast) {
    const std::optional<Cast> cast = find_cast(decode_type(message.cast_source()), node.type,
                                               static_cast<CastContext>(message.cast_context()));
    if (!cast)
      throw SqlError(SqlState::kProtocolViolation, "encoded expression has an invalid cast");
    node.cast = *cast;
  }
  return node;
}

}  // namespace tessera
