#include "sql/binder/row_address.h"

#include "sql/functions/internal_functions.h"
#include "sql/functions/registry.h"
#include "sql/functions/row_address_functions.h"
#include "types/comparison.h"

namespace tessera {

void add_row_address(Scope& scope) {
  Scope::Relation& relation = scope.get_last_relation();
  relation.has_row_address = relation.table != nullptr;
}

ExpressionPtr make_table_oid(const Scope::Relation& relation) {
  const RelationDescriptor& table = *relation.table;
  ExpressionPtr oid = make_constant(Value::from_integer(table.oid), TypeId::kOid);
  if (table.is_partitioned()) {
    const Value tree =
        Value::from_string(encode_partitioning(table.partitioning, /*includes_properties=*/false));
    ExpressionList arguments{
        make_constant(Value::from_integer(static_cast<int64_t>(hash_value(tree))), TypeId::kInt8),
        make_constant(tree, TypeId::kBytea)};
    for (const uint32_t index : table.partitioning.list_key_columns(table.get_root_oid()))
      arguments.push_back(make_column(relation.first_column + index, table.columns[index].type));
    oid =
        make_call(get_function_overloads(kFindRowLeaf).front(), std::move(arguments), TypeId::kOid);
  }
  if (!relation.is_nullable) return oid;
  // The shard column is NULL only in a row that an outer join has added.
  return make_call(
      get_function_overloads(kKeepIfPresent).front(),
      {std::move(oid), make_column(relation.first_column + table.columns.size(), TypeId::kInt4)},
      TypeId::kOid);
}

ExpressionPtr make_row_address(const Scope::Relation& relation) {
  const RelationDescriptor& table = *relation.table;
  const auto get_column = [&](uint32_t index) {
    return make_column(relation.first_column + index, table.columns[index].type);
  };
  ExpressionList arguments;
  for (const uint32_t index : table.primary_key) arguments.push_back(get_column(index));
  if (table.primary_key.empty()) {
    const uint32_t shard_column = relation.first_column + table.columns.size();
    arguments = {make_column(shard_column + 1, TypeId::kBytea),
                 make_column(shard_column, TypeId::kInt4)};
  }
  ExpressionList columns;
  for (uint32_t index = 0; index < table.columns.size(); ++index) {
    if (!table.columns[index].is_dropped) columns.push_back(get_column(index));
  }
  arguments.push_back(
      make_call(get_function_overloads(kHashRow).front(), std::move(columns), TypeId::kInt8));
  return make_call(
      get_function_overloads(table.primary_key.empty() ? kLocateRow : kMakeRowAddress).front(),
      std::move(arguments), TypeId::kTid);
}

bool uses_stored_key(const ExpressionPtr& expression) {
  if (!expression || !expression->contains_kind(ExpressionKind::kCall)) return false;
  return (expression->kind == ExpressionKind::kCall && expression->function->name == kLocateRow) ||
         std::ranges::any_of(expression->children, uses_stored_key);
}

ExpressionList derive_key_operands(const ExpressionPtr& address, const ExpressionPtr& other) {
  if (address->kind != ExpressionKind::kCall || address->function->name != kMakeRowAddress ||
      address->children.size() != 2 || other->volatility == Volatility::kVolatile ||
      other->contains_kind(ExpressionKind::kSubplan))
    return {};
  const ExpressionPtr& key = address->children[0];
  const TypeId type = key->type.id;
  if (!is_integer_type(type) && type != TypeId::kText && type != TypeId::kUuid) return {};
  const auto decode_address = [&](ExpressionPtr operand) {
    const auto kind = static_cast<int64_t>(get_value_kind(type));
    return make_call(get_function_overloads(kDecodeRowAddress).front(),
                     {std::move(operand), make_constant(Value::from_integer(kind), TypeId::kInt4)},
                     is_integer_type(type) ? TypeId::kInt8 : type);
  };
  if (!is_array_type(other->type.id)) return {key, decode_address(other)};
  const ExpressionPtr element =
      decode_address(make_expression(ExpressionKind::kLetValue, TypeId::kTid));
  return {key, make_expression(ExpressionKind::kMapArray, get_array_type(element->type.id),
                               {other, element})};
}

}  // namespace tessera
