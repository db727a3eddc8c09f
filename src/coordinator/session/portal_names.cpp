#include "coordinator/session/portal_names.h"

#include <algorithm>

#include "coordinator/execution/statement_compiler.h"
#include "coordinator/routines/session_functions.h"
#include "coordinator/state/session_context.h"
#include "sql/plan/plan_traversal.h"
#include "sql/plan/session_accesses.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

// Whether `node` is a call whose first argument is a name that PostgreSQL resolves only once.
bool has_constant_name(const Expression& node) {
  if (!is_sequence_write(node) && !is_session_call(node, "currval") &&
      !is_session_call(node, "pg_sequence_last_value") &&
      !is_session_call(node, kAliasResolverName)) {
    return false;
  }
  const ExpressionKind kind = node.children[0]->kind;
  return node.index != kTextNameCallIndex &&
         (kind == ExpressionKind::kConstant || kind == ExpressionKind::kParameter);
}

// `node` can be null.
void collect_calls(const PlanNodePtr& node, std::vector<const Expression*>& calls) {
  if (!node) return;
  for_each_expression(node->operation, [&](const ExpressionPtr& expression) {
    if (!expression->contains_kind(ExpressionKind::kSessionCall)) return;
    visit_expression(*expression, [&](const Expression& part) {
      if (has_constant_name(part)) calls.push_back(&part);
    });
  });
  for (const PlanNodePtr& input : node->inputs) collect_calls(input, calls);
}

std::pair<uint32_t, std::string> make_alias_key(const SessionFunction& function,
                                                const Value& argument) {
  std::string bytes;
  encode_value(argument, bytes);
  return {function.id, std::move(bytes)};
}

}  // namespace

Task<> PortalNames::resolve_names(SessionContext& session, const StatementPlan& plan,
                                  const Row& parameters) {
  std::vector<const Expression*> calls;
  collect_calls(plan.root, calls);
  for (const Subquery& subquery : plan.subqueries) collect_calls(subquery.root, calls);
  for (const CtePlan& cte : plan.ctes) collect_calls(cte.root, calls);
  for (const Expression* call : calls) {
    const Expression& name = *call->children[0];
    const Value& argument =
        name.kind == ExpressionKind::kConstant ? name.value : parameters[name.index];
    try {
      if (!argument.is_null())
        co_await resolve_argument(session, *call->session_function, argument);
    } catch (const SqlError& error) {
      if (!is_compilation_error(error) && error.sqlstate != SqlState::kInvalidSchemaName) throw;
    }
  }
}

Task<> PortalNames::resolve_argument(SessionContext& session, const SessionFunction& function,
                                     const Value& argument) {
  if (function.name == kAliasResolverName) {
    Value alias = co_await call_session_function(session, function, {&argument, 1});
    aliases_.try_emplace(make_alias_key(function, argument), std::move(alias));
    co_return;
  }
  const ast::TableName name = parse_table_name(argument.get_string());
  if (!name.schema.empty())
    co_await session.access.require_schema_privilege(name.schema, kUsagePrivilege);
  const DescriptorPtr relation = co_await session.catalog.find_relation(name);
  if (!relation || !relation->sequence) co_return;
  sequences_[std::string(argument.get_string())] = {
      relation, format_qualified_name(relation->get_qualified_name())};
}

Task<> PortalNames::refresh_sequences(SessionContext& session) {
  for (auto& [text, sequence] : sequences_) {
    if (!sequence.relation) continue;
    const uint32_t oid = sequence.relation->oid;
    const DescriptorPtr entry = co_await session.catalog.find_entry(
        get_catalog_key(*sequence.relation), SessionCatalog::Source::kCache);
    if (entry && entry->oid == oid) continue;
    const std::vector<DescriptorPtr> entries = co_await session.catalog.list_entries();
    const auto renamed = std::ranges::find(entries, oid, &RelationDescriptor::oid);
    sequence = renamed == entries.end()
                   ? Sequence()
                   : Sequence{*renamed, format_qualified_name((*renamed)->get_qualified_name())};
  }
}

const std::string* PortalNames::find_sequence_name(std::string_view text) const {
  const auto entry = sequences_.find(text);
  if (entry == sequences_.end()) return nullptr;
  if (!entry->second.relation) {
    throw SqlError(SqlState::kUndefinedTable,
                   R"(sequence "{}" was dropped while a cursor was using it)", text);
  }
  return &entry->second.qualified_name;
}

const Value* PortalNames::find_alias(const SessionFunction& function,
                                     std::span<const Value> arguments) const {
  if (function.name != kAliasResolverName) return nullptr;
  const auto entry = aliases_.find(make_alias_key(function, arguments[0]));
  return entry == aliases_.end() ? nullptr : &entry->second;
}

}  // namespace tessera
