#include "coordinator/execution/statement_compiler.h"

#include <algorithm>

#include "common/allocation_tracking.h"
#include "coordinator/commands/ddl/enums.h"
#include "coordinator/commands/explain_runner.h"
#include "coordinator/execution/compiled_call.h"
#include "coordinator/execution/enum_literals.h"
#include "coordinator/routines/session_functions.h"
#include "coordinator/schema/access_control/query_authorization.h"
#include "coordinator/schema/catalog/parameter_types.h"
#include "coordinator/schema/statistics/planning_statistics.h"
#include "coordinator/session/portal_names.h"
#include "coordinator/state/session_computation.h"
#include "sql/parser/ast_schema_change.h"
#include "sql/parser/comments.h"
#include "sql/parser/parser.h"
#include "sql/plan/plan_traversal.h"
#include "types/utf8.h"

namespace tessera {
namespace {

// Compiling this much text takes about a millisecond.
constexpr size_t kMaxInlineTextSize = size_t{16} << 10;

// Runs `work` without stalling the loop's other sessions. A short text can take long too, because
// its constant expressions are evaluated.
Task<RetainedMemory> run_compilation(SessionContext& session, size_t text_size,
                                     absl::FunctionRef<void()> work) {
  return run_session_computation(session, work, {.starts_on_pool = text_size > kMaxInlineTextSize});
}

void apply_overriding_comments(ParsedText& parsed) {
  const std::string_view text = parsed.text;
  for (ast::Statement& statement : parsed.statements) {
    auto* update = std::get_if<ast::UpdateStatement>(&statement.node);
    if (update == nullptr ||
        !contains_comment(text.substr(statement.source_offset, statement.source_length),
                          kOverridingComment)) {
      continue;
    }
    for (ast::Assignment& assignment : update->assignments)
      assignment.overrides_system_value = true;
  }
}

// Returns the part of `statement` that the planner handles, or null.
const ast::Statement* find_query(const ast::Statement& statement) {
  const ast::Statement* query = &statement;
  if (const auto* explain = std::get_if<ast::ExplainStatement>(&statement.node)) {
    query = explain->statement.get();
  } else if (const auto* copy = std::get_if<ast::CopyStatement>(&statement.node)) {
    query = copy->query.get();
  } else if (std::holds_alternative<ast::DeclareCursorStatement>(statement.node)) {
    return query;
  }
  return query != nullptr && query->is_plannable() ? query : nullptr;
}

const ast::CreateTableAsStatement* find_table_creation(const CompiledStatement& compiled) {
  const auto* statement = compiled.find_node<ast::SchemaChangeStatement>();
  return statement == nullptr ? nullptr
                              : std::get_if<ast::CreateTableAsStatement>(&statement->change->node);
}

void reject_copied_view(const CompiledStatement& compiled) {
  const auto* copy = compiled.find_node<ast::CopyStatement>();
  if (copy == nullptr || copy->table.name.empty() || compiled.relations.empty() ||
      compiled.relations.front()->kind != RelationKind::kView) {
    return;
  }
  throw SqlError(SqlState::kWrongObjectType, R"(cannot copy from view "{}")", copy->table.name)
      .with_hint("Try the COPY (SELECT ...) TO variant.");
}

bool has_irreversible_calls(const StatementPlan& plan) {
  return plan.has_user_calls || plan.has_triggers ||
         (plan.has_volatile_session_calls &&
          !std::ranges::all_of(list_session_calls(plan), [](const Expression* call) {
            return is_repeatable_function(*call->session_function);
          }));
}

bool is_same_rules(const std::shared_ptr<const RowSecurityRules>& left,
                   const std::shared_ptr<const RowSecurityRules>& right) {
  return left && right ? *left == *right : left == right;
}

bool is_user_type_oid(uint32_t oid) { return oid >= kFirstUserTypeOid; }

bool has_outdated_statistics(const CompiledStatement& compiled) {
  return std::ranges::any_of(compiled.statistics_uses, &StatisticsUse::is_outdated);
}

std::vector<ResultColumn> make_text_columns(std::initializer_list<std::string_view> names) {
  std::vector<ResultColumn> columns;
  for (const std::string_view name : names) {
    columns.push_back({.name = std::string(name), .type = TypeId::kText});
  }
  return columns;
}

bool is_same_result(const CompiledStatement& described, const CompiledStatement& current) {
  const auto is_same_column = [](const ResultColumn& left, const ResultColumn& right) {
    return left.name == right.name && left.type.typmod == right.type.typmod &&
           get_type_oid(left.type.id) == get_type_oid(right.type.id);
  };
  return described.returns_rows == current.returns_rows &&
         std::ranges::equal(described.result_columns, current.result_columns, is_same_column);
}

SqlError make_changed_result_error() {
  SqlError error(SqlState::kFeatureNotSupported, "cached plan must not change result type");
  error.routine = kStaleStatementRoutine;
  return error;
}

size_t get_charged_size(const CompiledStatement& compiled) {
  const auto get_size = [](const RetainedMemory& memory) {
    return memory.charge ? memory.byte_count : 0;
  };
  return get_size(compiled.source->memory) + get_size(compiled.plan_memory);
}

// Returns the form of `original` for PreparedStatement::is_evicted.
std::shared_ptr<const CompiledStatement> discard_plan(
    std::shared_ptr<const CompiledStatement> original, SharedMemoryPool* pool) {
  const auto source = std::make_shared<ParsedText>();
  source->text = original->source->statements.size() == 1
                     ? original->source->text
                     : original->source->text.substr(original->syntax->source_offset,
                                                     original->syntax->source_length);
  const auto evicted = std::make_shared<CompiledStatement>(
      source, &source->statements.emplace_back(ast::SelectStatement{}));
  evicted->relations = original->relations;
  evicted->declared_types = original->declared_types;
  evicted->parameter_types = original->parameter_types;
  evicted->returns_rows = original->returns_rows;
  evicted->result_columns = original->result_columns;
  evicted->record_types = original->record_types;
  evicted->literal_context = original->literal_context;
  evicted->literal_enum_types = original->literal_enum_types;
  original.reset();
  if (const size_t size = source->text.size(); size > kMaxSmallChargeSize) {
    const auto charge = std::make_shared<PoolCharge>(pool);
    if (charge->try_grow_to(size, 0)) source->memory = {size, charge};
  }
  return evicted;
}

// Returns null unless the successor of `old` is valid for `session`, which has resolved `tables`.
std::shared_ptr<const CompiledStatement> find_successor(const SessionContext& session,
                                                        const CompiledStatement& old,
                                                        std::span<const DescriptorPtr> tables) {
  std::shared_ptr<const CompiledStatement> successor = old.successor.statement.lock();
  const bool is_valid =
      successor && old.successor.scope_id == session.catalog.get_scope_id() &&
      old.successor.cache_generation == session.loop.descriptor_cache.get_generation() &&
      std::ranges::equal(tables, successor->relations, is_same_version) &&
      !has_outdated_statistics(*successor);
  return is_valid ? successor : nullptr;
}

void replace_plan(const SessionContext& session, PreparedStatement& statement,
                  std::shared_ptr<const CompiledStatement> compiled) {
  if (statement.has_fixed_result) check_result_unchanged(*statement.compiled, *compiled);
  statement.compiled = std::move(compiled);
  if (statement.analysis_count)
    statement.analysis_count = session.loop.statistics_cache.get_analysis_count();
}

}  // namespace

size_t get_uncharged_size(const CompiledStatement& compiled) {
  const auto get_size = [](const RetainedMemory& memory) {
    return memory.charge ? 0 : memory.byte_count;
  };
  const ParsedText& source = *compiled.source;
  return sizeof(CompiledStatement) + get_size(compiled.plan_memory) +
         get_size(source.memory) / std::max<size_t>(source.statements.size(), 1);
}

SqlError make_undefined_statement_error(std::string_view name) {
  return {SqlState::kInvalidSqlStatementName, R"(prepared statement "{}" does not exist)", name};
}

bool is_compilation_error(const SqlError& error) {
  const std::string code = format_sqlstate(error.sqlstate);
  return code.starts_with("42") || code.starts_with("0A") || code.starts_with("22") ||
         code.starts_with("54");
}

void check_result_unchanged(const CompiledStatement& described, const CompiledStatement& current) {
  if (!is_same_result(described, current)) throw make_changed_result_error();
}

Task<std::shared_ptr<const ParsedText>> StatementCompiler::parse_text(std::string_view text,
                                                                      VariableResolver resolver) {
  const auto parsed = std::make_shared<ParsedText>();
  // Plans are cached by the current role, so no other role gets one that a superuser has compiled.
  const bool allows_overriding_comments = session_.settings.get_values().is_replica_role &&
                                          session_.settings.get_current_role().is_superuser;
  parsed->memory = co_await run_compilation(session_, text.size(), [&] {
    check_allocations(text.size());
    parsed->text = text;
    validate_utf8(parsed->text);
    parsed->statements = parse_statements(parsed->text, resolver);
    if (allows_overriding_comments) apply_overriding_comments(*parsed);
  });
  co_return parsed;
}

PreparedStatementPtr StatementCompiler::find_cached_statement(const PlanCache::Key& key) {
  const uint64_t generation = session_.catalog.get_generation();
  if (generation == 0) return nullptr;
  auto compiled = session_.loop.plan_cache.find_statement(
      add_scope(key), session_.loop.descriptor_cache.get_generation());
  if (!compiled || has_outdated_statistics(*compiled)) return nullptr;
  return std::make_shared<PreparedStatement>(std::move(compiled), generation);
}

void StatementCompiler::cache_statement(const PlanCache::Key& key, uint64_t generation,
                                        std::shared_ptr<const CompiledStatement> compiled) {
  if (generation == 0 || generation != session_.catalog.get_generation()) return;
  session_.loop.plan_cache.insert_statement(
      add_scope(key), session_.loop.descriptor_cache.get_generation(), std::move(compiled));
}

Task<PreparedStatementPtr> StatementCompiler::compile_text(std::string_view text) {
  const std::shared_ptr<const ParsedText> source = co_await parse_text(text);
  co_return co_await compile_statement(source, source->statements.data(), {},
                                       ParameterPolicy::kDeclaredOnly);
}

Task<PreparedStatementPtr> StatementCompiler::compile_statement(
    std::shared_ptr<const ParsedText> source, const ast::Statement* syntax,
    std::vector<DataType> declared_types, ParameterPolicy policy, const PlanCache::Key* cache_key,
    bool locks_on_demand, std::shared_ptr<const FormatContext> literal_context,
    std::vector<TypeId> literal_enum_types) {
  const uint64_t generation = session_.catalog.get_generation();
  auto compiled = std::make_shared<CompiledStatement>(std::move(source), syntax);
  compiled->locks_on_demand = locks_on_demand;
  compiled->declared_types = declared_types;
  compiled->literal_context = std::move(literal_context);
  compiled->literal_enum_types = std::move(literal_enum_types);
  if (const auto* rejected = compiled->find_node<ast::RejectedStatement>()) {
    throw SqlError(rejected->error);
  }
  // The description of EXECUTE and FETCH depends on the session.
  compiled->is_cacheable = compiled->find_node<ast::ExecuteStatement>() == nullptr &&
                           compiled->find_node<ast::FetchStatement>() == nullptr;
  if (const ast::Statement* query = syntax == nullptr ? nullptr : find_query(*syntax)) {
    // A transaction with a savepoint survives an error in binding, which must fix its snapshot too.
    if (session_.transaction.has_savepoint() && !session_.settings.has_started_query() &&
        session_.transaction.is_repeatable_read())
      co_await session_.transaction.fix_snapshot();
    const uint64_t unchecked_count = session_.catalog.get_unchecked_lookup_count();
    const std::span<const uint32_t> type_oids =
        cache_key != nullptr ? cache_key->parameter_type_oids : std::span<const uint32_t>();
    Task<PlannedStatement> planning =
        policy == ParameterPolicy::kInferUndeclared &&
                std::ranges::any_of(type_oids, is_user_type_oid)
            ? plan_query_with_named_types(*query, type_oids, *compiled)
            : plan_query(*query, declared_types, policy, *compiled);
    PlannedStatement planned = co_await planning;
    compiled->has_unchecked_names =
        compiled->row_security || unchecked_count != session_.catalog.get_unchecked_lookup_count();
    reject_copied_view(*compiled);
    compiled->is_cacheable &= planned.is_cacheable;
    compiled->max_row_count = planned.max_row_count;
    compiled->has_fallible_outputs = planned.has_fallible_outputs;
    compiled->plan = std::move(planned.plan);
    compiled->sequence_name_count = PortalNames::count_sequence_names(*compiled->plan);
    compiled->has_irreversible_calls = has_irreversible_calls(*compiled->plan);
    compiled->parameter_types = compiled->plan->parameter_types;
  } else if (const auto* create = find_table_creation(*compiled);
             create != nullptr && policy == ParameterPolicy::kInferUndeclared) {
    // Its query is planned again when it runs.
    CompiledStatement query_part(compiled->source, syntax);
    const PlannedStatement planned =
        co_await plan_query(*create->query, declared_types, policy, query_part);
    compiled->parameter_types = planned.plan->parameter_types;
    for (const DataType type : compiled->parameter_types)
      add_type_reference(type.id, compiled->record_types);
    compiled->is_cacheable = false;
  } else if (compiled->find_node<ast::CallStatement>() != nullptr) {
    if (cache_key != nullptr) {
      co_await resolve_type_oids(session_.catalog, cache_key->parameter_type_oids,
                                 compiled->declared_types);
    }
    co_await compile_call(session_, *compiled, policy);
  } else {
    compiled->parameter_types = std::move(declared_types);
  }
  describe_result(*compiled);
  if (cache_key != nullptr && compiled->is_cacheable && record_cache_miss(*cache_key)) {
    cache_statement(*cache_key, generation, compiled);
  }
  co_return std::make_shared<PreparedStatement>(std::move(compiled), generation);
}

Task<PreparedStatementPtr> StatementCompiler::compile_on_demand_variant(
    PreparedStatement& statement) {
  if (statement.on_demand_variant) co_return statement.on_demand_variant;
  if (!is_current(statement)) co_await refresh_statement(statement);
  const std::shared_ptr<const CompiledStatement> original = statement.compiled;
  const PreparedStatementPtr variant = co_await compile_statement(
      original->source, original->syntax, original->parameter_types, ParameterPolicy::kDeclaredOnly,
      /*cache_key=*/nullptr, /*locks_on_demand=*/true, original->literal_context,
      original->literal_enum_types);
  variant->analysis_count = statement.analysis_count;
  check_result_unchanged(*original, *variant->compiled);
  statement.on_demand_variant = variant;
  co_return variant;
}

Task<std::shared_ptr<const CompiledStatement>> StatementCompiler::compile_with_relations(
    const CompiledStatement& original, std::vector<DescriptorPtr> relations,
    const BindingSettings& settings, bool locks_on_demand, bool is_cursor,
    std::span<const RelationId> unreadable_index_ids) {
  const auto compiled = std::make_shared<CompiledStatement>(original.source, original.syntax);
  compiled->relations = std::move(relations);
  compiled->declared_types = original.declared_types;
  compiled->parameter_types = original.parameter_types;
  compiled->locks_on_demand = locks_on_demand;
  BindingContext context =
      session_.create_binding_context(compiled->relations, &compiled->relation_uses);
  std::vector index_ids(unreadable_index_ids.begin(), unreadable_index_ids.end());
  std::ranges::copy(context.unreadable_index_ids, std::back_inserter(index_ids));
  context.unreadable_index_ids = index_ids;
  context.search_path = settings.search_path;
  context.format_context = settings.format_context;
  context.literal_enum_types = compiled->literal_enum_types = original.literal_enum_types;
  compiled->row_security = original.row_security;
  context.row_security = compiled->row_security.get();
  context.stored_expression_cache = nullptr;
  PlanningStatistics statistics(session_.loop);
  context.statistics = &statistics;
  const ast::Statement& query = *find_query(*original.syntax);
  PlannedStatement planned;
  const auto make_plan = [&] {
    compiled->relation_uses.clear();
    planned = plan_statement(query, context, original.parameter_types,
                             ParameterPolicy::kDeclaredOnly, locks_on_demand, is_cursor);
  };
  compiled->plan_memory = co_await run_compilation(session_, query.source_length, make_plan);
  compiled->max_row_count = planned.max_row_count;
  compiled->plan = std::move(planned.plan);
  compiled->sequence_name_count = PortalNames::count_sequence_names(*compiled->plan);
  compiled->locked_relations = list_locked_relations(compiled->relations, *compiled->plan);
  describe_result(*compiled);
  co_return compiled;
}

Task<PlannedStatement> StatementCompiler::plan_query(const ast::Statement& query,
                                                     std::span<const DataType> declared_types,
                                                     ParameterPolicy policy,
                                                     CompiledStatement& compiled) {
  SessionCatalog& catalog = session_.catalog;
  std::vector<DescriptorPtr>& tables = compiled.relations;
  for (auto source = SessionCatalog::Source::kCache;;) {
    const SessionCatalog::Stamp stamp = catalog.get_stamp();
    tables = co_await catalog.find_tables(query.referenced_tables, source);
    PlannedStatement planned;
    std::unique_ptr<SqlError> failure;
    try {
      planned = co_await plan_resolved_query(query, declared_types, policy, compiled);
      compiled.locked_relations = list_locked_relations(tables, *planned.plan);
    } catch (SqlError& error) {
      failure = std::make_unique<SqlError>(std::move(error));
      compiled.locked_relations = tables;
      std::erase_if(compiled.locked_relations, std::not_fn(is_shared_relation));
    }
    const size_t lock_count = session_.access_share_locks.get_lock_count();
    const bool is_current =
        co_await catalog.lock_resolved_relations(compiled.locked_relations, stamp);
    if (is_current && !failure) co_return planned;
    // A relation has lost its name, so the new locks have been released.
    if (!is_current && session_.access_share_locks.get_lock_count() == lock_count) continue;
    // An error may be due to a stale descriptor, which no shard has had a chance to detect.
    if (failure) source = SessionCatalog::Source::kCatalog;
    if (!tables.empty() ||
        (failure && std::ranges::any_of(query.referenced_tables, &ast::TableName::is_function))) {
      const std::vector<DescriptorPtr> locked_tables =
          co_await catalog.find_tables(query.referenced_tables, source);
      if (!std::ranges::equal(tables, locked_tables, is_same_version)) continue;
    }
    if (!failure) co_return planned;
    co_await reject_type_name_call(catalog, *failure);
    throw SqlError(std::move(*failure));
  }
}

// Finding a type by its OID reads the whole catalog, so inference is tried first.
Task<PlannedStatement> StatementCompiler::plan_query_with_named_types(
    const ast::Statement& query, std::span<const uint32_t> type_oids, CompiledStatement& compiled) {
  constexpr auto kPolicy = ParameterPolicy::kInferUndeclared;
  try {
    PlannedStatement planned =
        co_await plan_query(query, compiled.declared_types, kPolicy, compiled);
    const auto is_declared_type = [](uint32_t oid, DataType type) {
      return !is_user_type_oid(oid) || oid == get_type_oid(type.get_declared_type());
    };
    if (std::ranges::equal(type_oids,
                           std::span(planned.plan->parameter_types).first(type_oids.size()),
                           is_declared_type))
      co_return planned;
  } catch (const SqlError& error) {
    if (!is_compilation_error(error)) throw;
  }
  co_await resolve_type_oids(session_.catalog, type_oids, compiled.declared_types);
  co_return co_await plan_query(query, compiled.declared_types, kPolicy, compiled);
}

Task<PlannedStatement> StatementCompiler::plan_resolved_query(
    const ast::Statement& query, std::span<const DataType> declared_types, ParameterPolicy policy,
    CompiledStatement& compiled) {
  compiled.row_security = nullptr;
  if (needs_row_security_rules(compiled.relations))
    compiled.row_security = co_await load_row_security_rules(session_, compiled.relations);
  BindingContext context =
      session_.create_binding_context(compiled.relations, &compiled.relation_uses);
  context.row_security = compiled.row_security.get();
  if (compiled.literal_context) context.format_context = *compiled.literal_context;
  context.literal_enum_types = compiled.literal_enum_types;
  // The cache belongs to the loop's thread.
  if (query.source_length > kMaxInlineTextSize) context.stored_expression_cache = nullptr;
  PlanningStatistics statistics(session_.loop);
  context.statistics = &statistics;
  // A named type can have changed while the statement waited for its tables.
  std::vector<DataType> current_types(declared_types.begin(), declared_types.end());
  for (DataType& type : current_types) adopt_type_version(compiled.relations, type);
  // A client can change its settings between two Execute messages.
  const bool is_cursor = compiled.locks_on_demand && session_.statement->depth == 0;
  PlannedStatement planned;
  const auto make_plan = [&] {
    compiled.relation_uses.clear();
    planned =
        plan_statement(query, context, current_types, policy, compiled.locks_on_demand, is_cursor);
  };
  compiled.plan_memory = co_await run_compilation(session_, query.source_length, make_plan);
  if (statistics.has_expired_statistics() && co_await statistics.refresh_statistics()) {
    planned = {};
    compiled.plan_memory = {};
    compiled.plan_memory = co_await run_compilation(session_, query.source_length, make_plan);
  }
  const bool is_charged = get_charged_size(compiled) > 0;
  needs_eviction_check_ |= is_charged;
  // Such a text is compiled again after an eviction, or for an Execute with a row limit.
  if (is_charged || (!planned.is_cacheable && planned.plan->takes_locks))
    compiled.literal_context = std::make_shared<FormatContext>(context.format_context);
  // Planning it again would interpret its date and time literals anew.
  if (planned.is_cacheable) compiled.statistics_uses = statistics.list_uses();
  compiled.has_parameter_dependent_plan = statistics.has_parameter_dependence();
  co_return planned;
}

Task<> StatementCompiler::verify_parsed_types(const PreparedStatement& statement) {
  const std::shared_ptr<const CompiledStatement> parsed = statement.compiled;
  const bool is_same_transaction =
      statement.parse_transaction_number == session_.access_share_locks.get_transaction_number();
  if (session_.catalog.has_changes() || !is_same_transaction ||
      statement.parse_scope_id != session_.catalog.get_scope_id()) {
    co_return;
  }
  const PreparedStatementPtr current = co_await compile_statement(
      parsed->source, parsed->syntax, parsed->declared_types, ParameterPolicy::kInferUndeclared);
  const auto get_oid = [](DataType type) { return get_type_oid(type.id); };
  if (is_same_result(*parsed, *current->compiled) &&
      std::ranges::equal(parsed->parameter_types, current->compiled->parameter_types, {}, get_oid,
                         get_oid)) {
    co_return;
  }
  throw SqlError(SqlState::kSerializationFailure,
                 "could not serialize access: a concurrent change of a table has changed the "
                 "statement's parameter or result types")
      .with_hint("Prepare the statement again, and retry the transaction.");
}

bool StatementCompiler::needs_row_security_rules(std::span<const DescriptorPtr> tables) const {
  return !bypasses_row_security_ &&
         std::ranges::any_of(tables, &RelationDescriptor::has_row_security);
}

void StatementCompiler::describe_result(CompiledStatement& compiled) const {
  if (compiled.syntax != nullptr && compiled.syntax->is_plannable()) {
    compiled.returns_rows = compiled.plan->returns_rows();
    compiled.result_columns = compiled.plan->result_columns;
  } else if (const auto* execute = compiled.find_node<ast::ExecuteStatement>()) {
    const CompiledStatement& target = *get_statement(execute->name)->compiled;
    compiled.returns_rows = target.returns_rows;
    compiled.result_columns = target.result_columns;
  } else if (const auto* fetch = compiled.find_node<ast::FetchStatement>()) {
    compiled.returns_rows = !fetch->is_move;
    if (!fetch->is_move)
      compiled.result_columns = session_.cursors.get_cursor(fetch->name).get_columns();
  } else if (const auto* explain = compiled.find_node<ast::ExplainStatement>()) {
    compiled.returns_rows = true;
    compiled.result_columns = {
        {.name = "QUERY PLAN", .type = is_json_format(*explain) ? TypeId::kJson : TypeId::kText}};
  } else if (const auto* show = compiled.find_node<ast::ShowStatement>()) {
    const SettingDefinition* definition = find_setting_definition(show->name);
    compiled.returns_rows = true;
    compiled.result_columns =
        show->name == "all"
            ? make_text_columns({"name", "setting", "description"})
            : make_text_columns({definition == nullptr ? show->name : definition->name});
  }
  for (const ResultColumn& column : compiled.result_columns)
    add_type_reference(column.type.id, compiled.record_types);
  for (const DataType type : compiled.parameter_types)
    add_type_reference(type.id, compiled.record_types);
}

bool StatementCompiler::has_analysis_since(const PreparedStatement& statement) const {
  if (!statement.analysis_count) return true;
  const StatisticsCache& cache = session_.loop.statistics_cache;
  return statement.analysis_count != cache.get_analysis_count() &&
         std::ranges::any_of(statement.compiled->relations, [&](const DescriptorPtr& relation) {
           return relation && cache.get_last_analysis(relation->id) > statement.analysis_count;
         });
}

Task<> StatementCompiler::refresh_statement(PreparedStatement& statement) {
  const std::shared_ptr<const CompiledStatement> old = statement.compiled;
  const uint64_t generation = session_.catalog.get_generation();
  const std::vector<DescriptorPtr> tables =
      co_await session_.catalog.find_tables(find_query(*old->syntax)->referenced_tables);
  const std::vector<DataType> parameter_types =
      co_await refresh_named_types(session_.catalog, tables, old->parameter_types);
  if (!old->statistics_uses.empty()) {
    PlanningStatistics statistics(session_.loop);
    for (const StatisticsUse& use : old->statistics_uses) statistics.find_statistics(use.table);
    co_await statistics.refresh_statistics();
  }
  const bool has_changed_table = !std::ranges::equal(tables, old->relations, is_same_version);
  if (has_changed_table) co_await verify_parsed_types(statement);
  std::shared_ptr<const RowSecurityRules> rules;
  if (needs_row_security_rules(tables)) rules = co_await load_row_security_rules(session_, tables);
  const bool has_changed_rules = !is_same_rules(rules, old->row_security);
  const bool keeps_literals = !has_analysis_since(statement);
  const bool has_same_types =
      std::ranges::equal(parameter_types, old->parameter_types, {}, &DataType::get_declared_type,
                         &DataType::get_declared_type);
  // Nothing but the tables then distinguishes the sessions' new plans.
  const auto can_share_plan = [&] {
    return has_changed_table && generation != 0 &&
           generation == session_.catalog.get_generation() && !rules && !statement.is_evicted &&
           statement.literal_text.empty() && old->literal_enum_types.empty() && has_same_types &&
           parameter_types == old->parameter_types;
  };
  if (const auto successor = can_share_plan() ? find_successor(session_, *old, tables) : nullptr) {
    replace_plan(session_, statement, successor);
  } else if (has_changed_table || has_changed_rules || statement.is_evicted ||
             (!keeps_literals && !old->literal_enum_types.empty()) ||
             has_outdated_statistics(*old) || !has_same_types) {
    const auto literal_context = has_changed_table ? nullptr : old->literal_context;
    Task<PreparedStatementPtr> compilation =
        statement.literal_text.empty()
            ? compile_statement(
                  old->source, old->syntax, parameter_types, ParameterPolicy::kDeclaredOnly,
                  /*cache_key=*/nullptr, old->locks_on_demand, literal_context,
                  keeps_literals ? list_literal_enum_types(*old, tables) : std::vector<TypeId>())
            : compile_text(statement.literal_text);
    const PreparedStatementPtr replanned = co_await compilation;
    if (can_share_plan() && replanned->compiled->is_cacheable) {
      old->successor = {replanned->compiled, session_.catalog.get_scope_id(),
                        session_.loop.descriptor_cache.get_generation()};
    }
    replace_plan(session_, statement, replanned->compiled);
  }
  statement.catalog_generation = generation;
}

Task<bool> StatementCompiler::has_current_names(const CompiledStatement& compiled) {
  const std::vector<DescriptorPtr> tables =
      co_await session_.catalog.find_tables(find_query(*compiled.syntax)->referenced_tables);
  // Shards also accept the version before an online change.
  if (!compiled.has_unchecked_names) {
    co_return std::ranges::equal(tables, compiled.relations, {}, &RelationDescriptor::oid,
                                 &RelationDescriptor::oid);
  }
  std::shared_ptr<const RowSecurityRules> rules;
  if (needs_row_security_rules(tables)) rules = co_await load_row_security_rules(session_, tables);
  co_return std::ranges::equal(tables, compiled.relations, is_same_version) &&
      is_same_rules(rules, compiled.row_security);
}

void StatementCompiler::evict_statements() {
  if (!std::exchange(needs_eviction_check_, false)) return;
  const auto charge_or_evict = [this](PreparedStatementPtr& statement) {
    if (!statement || !statement->compiled->plan) return;
    const size_t byte_count = get_charged_size(*statement->compiled);
    if (byte_count == 0) return;
    statement->on_demand_variant.reset();
    if (!statement->idle_charge)
      statement->idle_charge = std::make_shared<PoolCharge>(session_.loop.idle_statement_pool);
    if (statement->idle_charge->try_grow_to(byte_count, 0)) return;
    statement->idle_charge.reset();
    // Open portals keep the original.
    statement = std::make_shared<PreparedStatement>(*statement);
    statement->compiled =
        discard_plan(std::move(statement->compiled), session_.loop.get_memory_pool());
    statement->is_evicted = has_evicted_statement_ = true;
  };
  charge_or_evict(unnamed_statement_);
  for (auto& [name, statement] : named_statements_) charge_or_evict(statement);
}

bool StatementCompiler::is_statement_evicted(std::string_view name) const {
  if (!has_evicted_statement_) return false;
  if (name.empty()) return unnamed_statement_ && unnamed_statement_->is_evicted;
  const auto entry = named_statements_.find(absl::string_view(name.data(), name.size()));
  return entry != named_statements_.end() && entry->second->is_evicted;
}

Task<> StatementCompiler::restore_statement(PreparedStatement& statement) {
  const auto parsed = std::make_shared<CompiledStatement>(*statement.compiled);
  parsed->source = co_await parse_text(statement.compiled->source->text);
  parsed->syntax = parsed->source->statements.data();
  if (const auto* prepare = parsed->find_node<ast::PrepareStatement>())
    parsed->syntax = prepare->statement.get();
  // An error leaves `statement` evicted.
  PreparedStatement restored = statement;
  restored.compiled = parsed;
  co_await refresh_statement(restored);
  restored.is_evicted = false;
  statement = std::move(restored);
}

void StatementCompiler::add_statement(std::string_view name, PreparedStatementPtr statement) {
  if (name.empty()) {
    unnamed_statement_ = std::move(statement);
    return;
  }
  statement->analysis_count = session_.loop.statistics_cache.get_analysis_count();
  // Thousands of sessions can share a plan of the cache.
  const size_t plan_size =
      statement->compiled.use_count() == 1 ? get_uncharged_size(*statement->compiled) : 0;
  statement->account_charge = std::make_shared<AccountCharge>(
      session_.memory_account, sizeof(PreparedStatement) + name.size() + plan_size);
  if (!named_statements_.emplace(std::string(name), std::move(statement)).second) {
    throw SqlError(SqlState::kDuplicatePreparedStatement,
                   R"(prepared statement "{}" already exists)", name);
  }
}

const PreparedStatementPtr& StatementCompiler::get_statement(std::string_view name) const {
  if (name.empty()) {
    if (unnamed_statement_) return unnamed_statement_;
    throw SqlError(SqlState::kInvalidSqlStatementName, "unnamed prepared statement does not exist");
  }
  const auto entry = named_statements_.find(absl::string_view(name.data(), name.size()));
  if (entry == named_statements_.end()) throw make_undefined_statement_error(name);
  return entry->second;
}

bool StatementCompiler::remove_statement(std::string_view name) {
  if (name.empty()) return std::exchange(unnamed_statement_, nullptr) != nullptr;
  return named_statements_.erase(std::string(name)) > 0;
}

}  // namespace tessera
