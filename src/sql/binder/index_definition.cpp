#include "sql/binder/index_definition.h"

#include <absl/algorithm/container.h>

#include "catalog/table_indexes.h"
#include "sql/binder/bound_form.h"
#include "sql/binder/collation.h"
#include "sql/binder/deparser.h"
#include "sql/binder/errors.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/inverted_key_types.h"
#include "sql/binder/linguistic_order.h"
#include "sql/binder/stored_expressions.h"
#include "sql/binder/stored_text_writer.h"
#include "sql/plan/stored_text.h"
#include "types/range.h"
#include "types/record_type_scope.h"

namespace tessera {
namespace {

constexpr size_t kMaxIndexColumnCount = 32;

uint32_t resolve_index_column(const ast::IndexDefinition& definition,
                              const RelationDescriptor& table, const std::string& name) {
  if (const std::optional<uint32_t> index = table.find_column(name)) return *index;
  if (is_system_column_name(name)) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "index creation on system columns is not supported");
  }
  throw_at_position(definition.position, SqlState::kUndefinedColumn,
                    "column \"{}\" {}does not exist", name,
                    definition.is_constraint ? "named in key " : "");
}

void require_immutable(const Expression& expression, std::string_view clause) {
  reject_linguistic_order(expression, "an index");
  if (expression.volatility != Volatility::kImmutable) {
    throw SqlError(SqlState::kInvalidObjectDefinition,
                   "functions in index {} must be marked IMMUTABLE", clause);
  }
}

void validate_key_type(DataType type, const IndexDescriptor& index, IndexKey& key) {
  validate_overlap_type(type.id, key);
  const std::string& operator_class = key.operator_class;
  if (!key.collation.empty()) bind_collation(key.collation, type);
  if (index.is_inverted) return resolve_inverted_class(type.id, index.is_gist, key.operator_class);
  if (!is_comparable_type(type.id)) {
    throw SqlError(SqlState::kUndefinedObject, "data type {} has no default operator class",
                   format_type_name(type.id));
  }
  if (!is_column_type(type.id))
    throw SqlError(SqlState::kInvalidTableDefinition, "an index key cannot have pseudo-type {}",
                   format_type_name(type.id));
  if (operator_class.empty() || (operator_class == "array_ops" && is_array_type(type.id)) ||
      (operator_class == "enum_ops" && is_enum_type(type.id))) {
    return;
  }
  std::string_view type_name = operator_class;
  const bool is_pattern_class = type_name.ends_with("_pattern_ops");
  type_name = type_name.substr(0, type_name.find('_'));
  const std::optional<TypeId> class_type = find_type_by_name(type_name);
  const auto is_string = [](TypeId id) {
    return id == TypeId::kText || id == TypeId::kVarchar || id == TypeId::kBpchar;
  };
  if (!class_type ||
      (is_pattern_class && !is_string(*class_type) && class_type != TypeId::kCitext) ||
      operator_class != fmt::format("{}{}_ops", type_name, is_pattern_class ? "_pattern" : "")) {
    throw SqlError(SqlState::kUndefinedObject, R"(operator class "{}" does not exist)",
                   operator_class);
  }
  // PostgreSQL then compares the values as those of the other type.
  if (*class_type != type.id && ((class_type == TypeId::kBpchar && is_string(type.id)) ||
                                 (type.id == TypeId::kCitext && is_string(*class_type)) ||
                                 (class_type == TypeId::kOid && type.id == TypeId::kInt4))) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   R"(operator class "{}" for data type {} is not supported)", operator_class,
                   format_type_name(type.id));
  }
  const auto is_address = [](TypeId id) { return id == TypeId::kInet || id == TypeId::kCidr; };
  if (is_address(type.id) && is_address(*class_type)) return;
  const auto cast = find_cast(type.id, *class_type, CastContext::kImplicit);
  if (*class_type != type.id && !(is_string(type.id) && cast && cast->is_identity())) {
    throw SqlError(SqlState::kDatatypeMismatch,
                   R"(operator class "{}" does not accept data type {})", operator_class,
                   format_type_name(type.id));
  }
}

// Returns the stored text of `expression`, which `state` has just bound.
std::string write_index_expression(StatementState& state, const ast::Expression& expression,
                                   const RelationDescriptor& table, RelationDescriptor& user) {
  StoredTextWriter writer(state);
  std::string text = writer.write_expression(expression, table);
  writer.add_references(user);
  return text;
}

IndexKey bind_element(StatementState& state, const ast::IndexElement& element,
                      const ast::IndexDefinition& definition, const IndexDescriptor& index,
                      const RelationDescriptor& table, RelationDescriptor& user) {
  IndexKey key{.is_descending = element.is_descending,
               .has_nulls_first = element.has_nulls_first,
               .operator_class = element.operator_class,
               .collation = element.collation,
               .tests_overlap = element.tests_overlap};
  if (!element.expression) {
    key.column = resolve_index_column(definition, table, element.column_name);
    validate_key_type(table.columns[*key.column].type, index, key);
    return key;
  }
  const ExpressionPtr value = bind_index_key(state, table, *element.expression);
  require_immutable(*value, "expression");
  validate_key_type(value->type, index, key);
  // An inlined function can return its argument now, and something else once it is replaced.
  if (value->kind == ExpressionKind::kColumn && state.called_functions.empty()) {
    key.column = value->index;
  } else {
    // Workers print it in unique violations.
    key.expression =
        remove_unneeded_quotes(write_index_expression(state, *element.expression, table, user));
  }
  return key;
}

// For hash, gin and gist.
void validate_unordered_index(const IndexDescriptor& index) {
  const bool has_order = absl::c_any_of(
      index.keys, [](const IndexKey& key) { return key.is_descending || key.has_nulls_first; });
  const char* feature = index.is_unique                                ? "unique indexes"
                        : index.is_hash && index.keys.size() > 1       ? "multicolumn indexes"
                        : !index.included_columns.empty()              ? "included columns"
                        : has_order                                    ? "ordering options"
                        : index.is_inverted && index.has_global_option ? "global indexes"
                                                                       : nullptr;
  if (feature != nullptr) {
    throw SqlError(SqlState::kFeatureNotSupported, R"(access method "{}" does not support {})",
                   get_access_method_name(index), feature);
  }
}

}  // namespace

void validate_overlap_type(TypeId type, const IndexKey& key) {
  if (!key.tests_overlap || is_range_type(type)) return;
  throw SqlError(SqlState::kFeatureNotSupported, "EXCLUDE with && is not supported for type {}",
                 format_type_name(type));
}

NewIndex bind_index_definition(const ast::IndexDefinition& definition,
                               const RelationDescriptor& table, const BindingContext& context) {
  if (definition.elements.size() + definition.included_columns.size() > kMaxIndexColumnCount) {
    throw SqlError(SqlState::kTooManyColumns, "cannot use more than {} columns in an index",
                   kMaxIndexColumnCount);
  }
  IndexDescriptor index{.name = definition.name,
                        .is_unique = definition.is_unique,
                        .is_constraint = definition.is_constraint,
                        .has_equal_nulls = definition.has_equal_nulls,
                        .is_hash = definition.is_hash,
                        .is_inverted = definition.is_inverted,
                        .is_gist = definition.is_gist,
                        .has_global_option = definition.has_global_option,
                        .timing = definition.is_initially_deferred ? ConstraintTiming::kDeferred
                                  : definition.is_deferrable       ? ConstraintTiming::kImmediate
                                                             : ConstraintTiming::kNotDeferrable,
                        .storage_options = definition.storage_options,
                        .is_exclusion = definition.is_exclusion};
  StatementState state(context);
  // Collects the references.
  RelationDescriptor user;
  if (definition.predicate) {
    require_immutable(*bind_index_predicate(state, table, *definition.predicate), "predicate");
    index.predicate = write_index_expression(state, *definition.predicate, table, user);
  }
  for (const ast::IndexElement& element : definition.elements) {
    IndexKey key = bind_element(state, element, definition, index, table, user);
    if (index.is_constraint && !index.is_exclusion && absl::c_linear_search(index.keys, key)) {
      throw_at_position(definition.position, SqlState::kDuplicateColumn,
                        "column \"{}\" appears twice in unique constraint", element.column_name);
    }
    index.keys.push_back(std::move(key));
  }
  for (const std::string& name : definition.included_columns) {
    index.included_columns.push_back(resolve_index_column(definition, table, name));
  }
  if (index.is_hash || index.is_inverted) validate_unordered_index(index);
  state.builder.finish_statement();
  return {std::move(index), std::move(user.references)};
}

void append_new_index(const NewIndex& index, RelationDescriptor& table) {
  table.indexes.push_back(index.descriptor);
  for (const ObjectReference& reference : index.references) {
    if (std::ranges::count(table.references, reference.oid, &ObjectReference::oid) == 0)
      table.references.push_back(reference);
  }
}

ExpressionPtr bind_index_key(StatementState& state, const RelationDescriptor& table,
                             const ast::Expression& expression) {
  Scope scope;
  scope.add_table(table);
  state.row_table = &table;
  return state.builder.resolve_unknown(
      ExpressionBinder(state, scope, {.name = "index expression", .allows_subqueries = false})
          .bind_expression(expression));
}

ExpressionPtr bind_index_predicate(StatementState& state, const RelationDescriptor& table,
                                   const ast::Expression& expression) {
  Scope scope;
  scope.add_table(table);
  state.row_table = &table;
  return ExpressionBinder(state, scope, {.name = "index predicate", .allows_subqueries = false})
      .bind_condition(expression, "WHERE");
}

void validate_index_expressions(const BoundIndex& index) {
  if (index.predicate) require_immutable(*index.predicate, "predicate");
  for (size_t position = 0; position < index.keys.size(); ++position) {
    require_immutable(*index.keys[position], "expression");
    IndexKey key = index.descriptor.keys[position];
    validate_key_type(index.keys[position]->type, index.descriptor, key);
  }
}

BoundIndex bind_table_index(const RelationDescriptor& table, uint32_t position,
                            const BindingContext& context) {
  BoundIndex index(table, position, {}, nullptr);
  for (const IndexKey& key : index.descriptor.keys) {
    index.keys.push_back(
        key.column ? make_column(*key.column, table.columns[*key.column].type)
                   : load_table_expression(context, table,
                                           {ExpressionSite::Kind::kIndexKey, key.expression}));
  }
  if (const std::string& text = index.descriptor.predicate; !text.empty()) {
    index.predicate =
        load_table_expression(context, table, {ExpressionSite::Kind::kIndexPredicate, text});
  }
  return index;
}

IndexList bind_maintained_indexes(const RelationDescriptor& table, const BindingContext& context) {
  IndexList indexes;
  if (!table.primary_key.empty())
    indexes.push_back(bind_table_index(table, BoundIndex::kPrimaryKey, context));
  for (uint32_t position = 0; position < table.indexes.size(); ++position) {
    const IndexDescriptor& index = table.indexes[position];
    if (!index.has_outdated_entries || index.is_unique)
      indexes.push_back(bind_table_index(table, position, context));
  }
  return indexes;
}

IndexList bind_table_indexes(const std::shared_ptr<const RelationDescriptor>& table,
                             const BindingContext& context) {
  try {
    return StoredExpressionCache::load_expressions(context, table)->indexes;
  } catch (const SqlError&) {
    // A default or check from an earlier release need not bind, and must not prevent reads.
    return bind_maintained_indexes(*table, context);
  }
}

bool has_input_column(const BoundIndex& index, uint32_t column_index) {
  bool is_used = false;
  const auto visit_node = [&](const Expression& node) {
    is_used |= node.kind == ExpressionKind::kColumn && node.index == column_index;
  };
  for (const ExpressionPtr& key : index.keys) visit_expression(*key, visit_node);
  if (index.predicate) visit_expression(*index.predicate, visit_node);
  return is_used;
}

}  // namespace tessera
