#include "coordinator/execution/compiled_call.h"

#include "coordinator/schema/catalog/parameter_types.h"
#include "coordinator/state/session_computation.h"
#include "sql/binder/binder.h"

namespace tessera {
namespace {

Task<> plan_call(SessionContext& session, CompiledStatement& compiled, ParameterPolicy policy,
                 SessionCatalog::Source source) {
  const auto& syntax = *compiled.find_node<ast::CallStatement>();
  const auto call = std::make_shared<CompiledCall>();
  compiled.relations =
      co_await session.catalog.find_tables(compiled.syntax->referenced_tables, source);
  call->candidates = co_await session.catalog.find_routines(syntax.procedure, source);
  if (call->candidates.empty()) co_await session.catalog.check_schema(syntax.procedure);
  std::vector<DataType> types = compiled.declared_types;
  for (DataType& type : types) {
    // JDBC declares the argument of an OUT parameter as void.
    if (type.id == TypeId::kVoid && policy == ParameterPolicy::kInferUndeclared)
      type = TypeId::kUnknown;
    adopt_type_version(call->candidates, type);
  }
  compiled.relation_uses.clear();
  const BindingContext context =
      session.create_binding_context(compiled.relations, &compiled.relation_uses);
  const auto make_plan = [&] {
    const RecordTypeScope type_scope(&compiled.record_types);
    BoundCall bound = bind_call(syntax, call->candidates, context, types,
                                policy == ParameterPolicy::kInferUndeclared);
    compiled.is_cacheable = !bound.arguments.depends_on_session;
    call->procedure = std::move(bound.procedure);
    call->argument_syntax = std::move(bound.argument_syntax);
    call->argument_plan = plan_call_arguments(std::move(bound.arguments), context);
  };
  compiled.plan_memory = co_await run_session_computation(session, make_plan);
  compiled.call = call;
  compiled.parameter_types = call->argument_plan->parameter_types;
  if (const TypeId type = call->procedure->value_type.id; is_record_type(type)) {
    for (const RecordField& field : get_record_fields(type))
      compiled.result_columns.push_back({.name = field.name, .type = field.type});
  }
  compiled.returns_rows = !compiled.result_columns.empty();
}

}  // namespace

Task<> compile_call(SessionContext& session, CompiledStatement& compiled, ParameterPolicy policy) {
  try {
    co_return co_await plan_call(session, compiled, policy, SessionCatalog::Source::kCache);
  } catch (const SqlError& error) {
    if (!is_compilation_error(error)) throw;
  }
  // The error can be due to a stale cache entry.
  co_await plan_call(session, compiled, policy, SessionCatalog::Source::kCatalog);
}

Task<> refresh_call(SessionContext& session, StatementCompiler& compiler,
                    PreparedStatement& statement) {
  const std::shared_ptr<const CompiledStatement> old = statement.compiled;
  const std::vector<DescriptorPtr> candidates = co_await session.catalog.find_routines(
      old->find_node<ast::CallStatement>()->procedure, SessionCatalog::Source::kCache);
  std::vector<DescriptorPtr> types;
  if (!old->relations.empty())
    types = co_await session.catalog.find_tables(old->syntax->referenced_tables);
  if (std::ranges::equal(candidates, old->call->candidates, is_same_version) &&
      std::ranges::equal(types, old->relations, is_same_version))
    co_return;
  std::vector<DataType> parameter_types =
      co_await refresh_named_types(session.catalog, candidates, old->parameter_types);
  const PreparedStatementPtr current = co_await compiler.compile_statement(
      old->source, old->syntax, std::move(parameter_types), ParameterPolicy::kDeclaredOnly);
  if (statement.has_fixed_result) check_result_unchanged(*old, *current->compiled);
  statement.compiled = current->compiled;
}

}  // namespace tessera
