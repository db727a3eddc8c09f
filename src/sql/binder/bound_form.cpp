#include "sql/binder/bound_form.h"

#include <absl/container/flat_hash_map.h>
#include <xxhash.h>

#include "sql/binder/index_definition.h"
#include "sql/binder/stored_calls.h"
#include "sql/binder/stored_expressions.h"
#include "sql/binder/trigger_binder.h"
#include "sql/plan/expression_codec.h"
#include "sql/plan/stored_text.h"
#include "sql/plan/user_function.h"
#include "types/defined_types.h"
#include "types/record_type_scope.h"

namespace tessera {
namespace {

using Kind = ExpressionSite::Kind;

std::vector<ExpressionSite> list_expression_sites(const RelationDescriptor& table) {
  std::vector<ExpressionSite> sites;
  sites.reserve(table.columns.size());
  for (const ColumnDescriptor& column : table.columns)
    sites.push_back({Kind::kColumnValue, column.default_expression, &column});
  for (const CheckConstraint& check : table.check_constraints)
    sites.push_back({Kind::kCheck, check.expression});
  for (const IndexDescriptor& index : table.indexes) {
    for (const IndexKey& key : index.keys) sites.push_back({Kind::kIndexKey, key.expression});
    sites.push_back({Kind::kIndexPredicate, index.predicate});
  }
  for (const TriggerDescriptor& trigger : table.triggers)
    sites.push_back({Kind::kTriggerCondition, trigger.condition});
  std::erase_if(sites, [](const ExpressionSite& site) { return site.text.empty(); });
  return sites;
}

// Identifies `site` and the types that it names. The hash is stored.
uint64_t compute_site_key(const RelationDescriptor& table, const ExpressionSite& site) {
  std::string inputs = fmt::format("{} {}", static_cast<int>(site.kind), site.text);
  std::set<TypeId> added_types;
  const auto add_type = [&](DataType type) {
    inputs += fmt::format(" {} {} {}", get_type_oid(type.id), type.typmod,
                          static_cast<int>(type.collation));
    // A bound expression has copies of a domain's constraints, and of an enum's labels.
    const TypeId declared_type = type.get_declared_type();
    if (added_types.insert(declared_type).second) inputs += encode_type_definition(declared_type);
  };
  if (const ColumnDescriptor* column = site.column) {
    add_type(column->type);
    inputs +=
        fmt::format(" {} {}", column->is_generated, column->identity != ColumnIdentity::kNone);
  }
  std::set<uint32_t> oids;
  for (const Placeholder& placeholder : list_placeholders(site.text)) {
    if (placeholder.kind == Placeholder::Kind::kColumn)
      add_type(table.columns.at(placeholder.id).type);
    // The forms that release 0.4 stored for a call ignore its collation, and have keys without
    // this.
    if (placeholder.kind == Placeholder::Kind::kFunction) inputs += " call";
    if (placeholder.has_oid()) oids.insert(placeholder.id);
  }
  for (const TypeId type : list_used_types(table)) {
    if (oids.erase(get_type_oid(type)) > 0) add_type(type);
  }
  for (const ObjectReference& reference : table.references) {
    if (oids.contains(reference.oid)) inputs += reference.encoded_routine;
  }
  // NEW follows all columns of OLD. The keys of release 0.4, whose forms can be stale, lack this.
  if (site.kind == Kind::kTriggerCondition || mentions_whole_row(site.text))
    add_type(intern_row_type(table));
  return XXH3_64bits(inputs.data(), inputs.size());
}

ExpressionPtr bind_site(const BindingContext& context, const RelationDescriptor& owner,
                        const ExpressionSite& site) {
  const RelationDescriptor table = copy_binding_inputs(owner, site.text);
  // Separate from the statement's: there are no parameters or subqueries, and date and time
  // literals do not depend on the session.
  StatementState state(context);
  state.stored_table = &table;
  const ast::Expression syntax = parse_stored_expression(table, site.text);
  switch (site.kind) {
    case Kind::kColumnValue:
      return site.column->is_generated ? bind_generation(state, table, *site.column, syntax)
                                       : bind_default(state, *site.column, syntax);
    case Kind::kCheck:
      return bind_check(state, table, syntax);
    case Kind::kTriggerCondition:
      return bind_trigger_condition(state, table, syntax);
    case Kind::kIndexKey:
      return bind_index_key(state, table, syntax);
    case Kind::kIndexPredicate:
      break;
  }
  return bind_index_predicate(state, table, syntax);
}

// Calls `visit` for the types in `stored` that are named types of `table` or arrays of them, with
// the table's version. The table stores their definitions, which can be large.
void visit_table_types(const RelationDescriptor& table, proto::StoredExpression& stored,
                       absl::FunctionRef<void(proto::ValueType&, TypeId)> visit) {
  absl::flat_hash_map<uint32_t, TypeId> types_by_oid;
  for (const TypeId element_type : list_used_types(table)) {
    if (is_domain_type(element_type)) continue;
    for (const TypeId type : {element_type, get_array_type(element_type)})
      types_by_oid[get_type_oid(type)] = type;
  }
  const auto visit_message = [&](proto::ValueType& message) {
    if (const auto type = types_by_oid.find(message.oid()); type != types_by_oid.end())
      visit(message, type->second);
  };
  for (proto::ExpressionNode& node : *stored.mutable_nodes()) {
    visit_message(*node.mutable_type());
    if (node.has_cast_source()) visit_message(*node.mutable_cast_source());
  }
}

// Returns the index of `node` in `stored`, plus one. A shared subtree is stored once.
uint32_t append_nodes(const Expression& node, absl::flat_hash_map<const Expression*, uint32_t>& ids,
                      proto::StoredExpression& stored) {
  if (const auto id = ids.find(&node); id != ids.end()) return id->second;
  std::vector<uint32_t> child_ids;
  child_ids.reserve(node.children.size());
  for (const ExpressionPtr& child : node.children)
    child_ids.push_back(append_nodes(*child, ids, stored));
  proto::ExpressionNode& message = *stored.add_nodes();
  encode_expression_node(node, message);
  message.mutable_children()->Add(child_ids.begin(), child_ids.end());
  return ids[&node] = stored.nodes_size();
}

std::string encode_bound_form(const RelationDescriptor& table, const Expression& root) {
  proto::StoredExpression stored;
  absl::flat_hash_map<const Expression*, uint32_t> ids;
  append_nodes(root, ids, stored);
  visit_table_types(table, stored, [](proto::ValueType& message, TypeId type) {
    if (message.definition() == encode_type_definition(type)) message.clear_definition();
  });
  return stored.SerializeAsString();
}

// Returns null if the form needs the definition of a type that `table` no longer has, which release
// 0.4 could store.
ExpressionPtr decode_bound_form(const BindingContext& context, const RelationDescriptor& table,
                                const std::string& bytes) {
  const auto check_encoding = [&](bool is_valid, std::string_view part) {
    if (is_valid) return;
    throw SqlError(SqlState::kDataCorrupted, R"(an expression of table "{}" has an invalid {})",
                   table.name, part);
  };
  proto::StoredExpression stored;
  check_encoding(stored.ParseFromString(bytes) && stored.nodes_size() > 0, "encoding");
  visit_table_types(table, stored, [](proto::ValueType& message, TypeId type) {
    if (message.definition().empty()) message.set_definition(encode_type_definition(type));
  });
  ExpressionList nodes;
  for (const proto::ExpressionNode& message : stored.nodes()) {
    for (const proto::ValueType* type : {&message.type(), &message.cast_source()}) {
      if (type->oid() >= kFirstUserTypeOid && type->definition().empty()) return nullptr;
    }
    Expression node = decode_expression_node(message);
    for (const uint32_t id : message.children()) {
      check_encoding(id > 0 && id <= nodes.size(), "child");
      node.children.push_back(nodes[id - 1]);
    }
    if (node.kind == ExpressionKind::kSessionCall) {
      const auto function = std::ranges::find(
          context.session_functions, message.function_signature(), &SessionFunction::signature);
      check_encoding(function != context.session_functions.end(), "session function");
      node.session_function = &*function;
    }
    nodes.push_back(make_expression(std::move(node)));
  }
  return nodes.back();
}

// Returns an empty string if `site` has no bound form.
std::string try_encode_site(const BindingContext& context, const RelationDescriptor& table,
                            const ExpressionSite& site) {
  try {
    const ExpressionPtr bound = bind_site(context, table, site);
    // The encoding has no form for the call of a stored function.
    return find_user_call(*bound) == nullptr ? encode_bound_form(table, *bound) : "";
  } catch (const SqlError& error) {
    if (error.sqlstate == SqlState::kQueryCanceled || error.sqlstate == SqlState::kOutOfMemory)
      throw;
    return "";
  }
}

bool has_same_binding(const BindingContext& context, const RelationDescriptor& previous,
                      const RelationDescriptor& table, const ExpressionSite& site) {
  return copy_binding_inputs(previous, site.text) == copy_binding_inputs(table, site.text) ||
         try_encode_site(context, previous, site) == try_encode_site(context, table, site);
}

}  // namespace

ExpressionPtr load_table_expression(const BindingContext& context, const RelationDescriptor& table,
                                    const ExpressionSite& site) {
  record_site_calls(context, table, site);
  const auto stored = table.bound_expressions.find(compute_site_key(table, site));
  const ExpressionPtr decoded = stored != table.bound_expressions.end()
                                    ? decode_bound_form(context, table, stored->second)
                                    : nullptr;
  return decoded ? decoded : bind_site(context, table, site);
}

void record_bound_calls(const BindingContext& context, const RelationDescriptor& table,
                        const ExpressionSite& site) {
  try_encode_site(context, table, site);
}

void update_bound_expressions(const BindingContext& context, RelationDescriptor& table,
                              const RelationDescriptor* previous) {
  // The encodings do not need the interned types.
  RecordTypeReferences record_types;
  const RecordTypeScope type_scope(&record_types);
  auto old_expressions = std::exchange(table.bound_expressions, {});
  for (const ExpressionSite& site : list_expression_sites(table)) {
    const uint64_t key = compute_site_key(table, site);
    if (table.bound_expressions.contains(key)) continue;
    if (auto old_form = old_expressions.extract(key);
        old_form && (previous == nullptr || has_same_binding(context, *previous, table, site))) {
      table.bound_expressions.insert(std::move(old_form));
    } else if (std::string encoding = try_encode_site(context, table, site); !encoding.empty()) {
      table.bound_expressions.emplace(key, std::move(encoding));
    }
  }
}

}  // namespace tessera
