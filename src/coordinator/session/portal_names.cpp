#include "coordinator/session/portal_names.h"

#include <algorithm>

#include "coordinator/execution/statement_compiler.h"
#include "coordinator/routines/sequences/sequence_functions.h"
#include "coordinator/routines/session_functions.h"
#include "coordinator/state/session_context.h"
#include "sql/plan/plan_traversal.h"
#include "sql/plan/session_accesses.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

// Returns the first argument of `call`, without the cast of a regclass parameter to text.
const Expression& get_name_argument(const Expression& call) {
  const Expression& name = *call.children[0];
  return name.kind == ExpressionKind::kCast && name.cast.source.id == TypeId::kRegclass &&
                 name.type.id == TypeId::kText
             ? *name.children[0]
             : name;
}

// Whether `node` is a call whose first argument is a name that PostgreSQL resolves only once.
bool has_constant_name(const Expression& node) {
  if (!is_sequence_write(node) && !is_session_call(node, "currval") &&
      !is_session_call(node, "pg_sequence_last_value") &&
      !is_session_call(node, kAliasResolverName)) {
    return false;
  }
  const ExpressionKind kind = get_name_argument(node).kind;
  return node.index != kTextNameCallIndex && node.children[0]->type.id != TypeId::kOid &&
         (kind == ExpressionKind::kConstant || kind == ExpressionKind::kParameter);
}

std::vector<const Expression*> list_calls(const StatementPlan& plan) {
  std::vector<const Expression*> calls = list_session_calls(plan);
  std::erase_if(calls, [](const Expression* call) { return !has_constant_name(*call); });
  return calls;
}

// `node` can be null.
bool reads_system_relation(const PlanNodePtr& node) {
  if (!node) return false;
  const auto* table = std::get_if<VirtualTableNode>(&node->operation);
  return table != nullptr ? table->relation->oid != 0
                          : std::ranges::any_of(node->inputs, reads_system_relation);
}

std::pair<uint32_t, std::string> make_alias_key(const SessionFunction& function,
                                                const Value& argument) {
  std::string bytes;
  encode_value(argument, bytes);
  return {function.id, std::move(bytes)};
}

}  // namespace

size_t PortalNames::count_sequence_names(const StatementPlan& plan) {
  return std::ranges::count_if(list_calls(plan), [](const Expression* call) {
    return !is_session_call(*call, kAliasResolverName);
  });
}

Task<> PortalNames::resolve_names(SessionContext& session, const StatementPlan& plan,
                                  const Row& parameters) {
  if (reads_system_relation(plan.root) ||
      std::ranges::any_of(plan.subqueries, reads_system_relation, &Subquery::root) ||
      std::ranges::any_of(plan.ctes, reads_system_relation, &CtePlan::root))
    catalog_ = co_await session.system_catalog.load_relation_reader();
  for (const Expression* call : list_calls(plan)) {
    const Expression& name = get_name_argument(*call);
    Value argument = name.kind == ExpressionKind::kConstant ? name.value : parameters[name.index];
    if (&name != call->children[0].get())
      argument = apply_cast(call->children[0]->cast, std::move(argument), {});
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
  // A regclass parameter already has its OID.
  if (argument.get_string().starts_with('\0')) co_return;
  const uint32_t oid = co_await resolve_sequence_oid(session, {.name = argument.get_string()});
  sequence_oids_.emplace(argument.get_string(), oid);
}

uint32_t PortalNames::find_sequence_oid(std::string_view text) const {
  const auto entry = sequence_oids_.find(text);
  return entry == sequence_oids_.end() ? 0 : entry->second;
}

const Value* PortalNames::find_alias(const SessionFunction& function,
                                     std::span<const Value> arguments) const {
  if (function.name != kAliasResolverName) return nullptr;
  const auto entry = aliases_.find(make_alias_key(function, arguments[0]));
  return entry == aliases_.end() ? nullptr : &entry->second;
}

}  // namespace tessera
