#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "common/memory_account.h"
#include "coordinator/execution/compiled_statement.h"
#include "coordinator/state/session_context.h"
#include "sql/planner/planner.h"

namespace tessera {

// Drivers prepare a statement again when its error has this routine.
inline constexpr std::string_view kStaleStatementRoutine = "RevalidateCachedQuery";

// One session's reference to a compiled statement.
struct PreparedStatement {
  std::shared_ptr<const CompiledStatement> compiled;
  // SessionCatalog::get_generation when the plan was last known to be current.
  uint64_t catalog_generation = 0;
  // The client may have a description of the result, so a new plan must not change it.
  bool has_fixed_result = true;
  // For a LiteralStatement: the text that `compiled` stands for, and that a new plan is made from.
  std::string_view literal_text{};
  // The result of StatementCompiler::compile_on_demand_variant.
  std::shared_ptr<PreparedStatement> on_demand_variant{};
  // For a Parse message: AccessShareLocks::get_transaction_number.
  uint64_t parse_transaction_number = 0;
  // The scope in which Parse has resolved the names.
  uint64_t parse_scope_id = 0;
  // `compiled` has the text and the description, but no plan, and an empty query as its syntax.
  bool is_evicted = false;
  // For a named statement: StatisticsCache::get_analysis_count when its literals were read.
  std::optional<uint64_t> analysis_count{};
  // In LoopContext::idle_statement_pool.
  std::shared_ptr<PoolCharge> idle_charge{};
  // Set for a named statement that has a plan of its own.
  std::shared_ptr<AccountCharge> account_charge{};
};
using PreparedStatementPtr = std::shared_ptr<PreparedStatement>;

// Returns the memory of the syntax tree and the plan, unless they have their own charges. The
// statements of one text divide its syntax tree equally.
size_t get_uncharged_size(const CompiledStatement& compiled);

// The settings that the meaning of a statement's text depends on.
struct BindingSettings {
  std::vector<std::string> search_path;
  FormatContext format_context;
};

SqlError make_undefined_statement_error(std::string_view name);
// Whether `error` is about the text, as opposed to the session or the cluster.
bool is_compilation_error(const SqlError& error);

// Throws 0A000 unless a client that was told about `described` can read the result of `current`.
void check_result_unchanged(const CompiledStatement& described, const CompiledStatement& current);

// Compiles the statements of one session, and holds its prepared statements.
class StatementCompiler {
 public:
  // The statements that enforce foreign keys see all rows.
  explicit StatementCompiler(SessionContext& session, bool bypasses_row_security = false)
      : session_(session), bypasses_row_security_(bypasses_row_security) {}

  // Validates the encoding of `text` and parses it.
  Task<std::shared_ptr<const ParsedText>> parse_text(std::string_view text,
                                                     VariableResolver resolver = {});
  // Returns null unless the loop's plan cache has `key`.
  PreparedStatementPtr find_cached_statement(const PlanCache::Key& key);
  // As in PlanCache.
  bool record_cache_miss(const PlanCache::Key& key) {
    return session_.loop.plan_cache.record_miss(add_scope(key));
  }
  // Does nothing if the catalog has changed since SessionCatalog::get_generation was `generation`.
  void cache_statement(const PlanCache::Key& key, uint64_t generation,
                       std::shared_ptr<const CompiledStatement> compiled);
  // Compiles `text`, which is one statement without parameters.
  Task<PreparedStatementPtr> compile_text(std::string_view text);
  // Compiles `syntax`, which is in `source` or null, under ACCESS SHARE on its relations. With a
  // `cache_key`, the result is offered to the plan cache. `literal_context` replaces the session's.
  Task<PreparedStatementPtr> compile_statement(
      std::shared_ptr<const ParsedText> source, const ast::Statement* syntax,
      std::vector<DataType> declared_types, ParameterPolicy policy,
      const PlanCache::Key* cache_key = nullptr, bool locks_on_demand = false,
      std::shared_ptr<const FormatContext> literal_context = {},
      std::vector<TypeId> literal_enum_types = {});
  // Returns the query of `statement` with a plan that locks only the rows that have been read.
  Task<PreparedStatementPtr> compile_on_demand_variant(PreparedStatement& statement);
  // Plans the query of `original` over `relations`, without a lookup or a lock. They need not be
  // stored versions, so the result must not be shared.
  Task<std::shared_ptr<const CompiledStatement>> compile_with_relations(
      const CompiledStatement& original, std::vector<DescriptorPtr> relations,
      const BindingSettings& settings, bool locks_on_demand, bool is_cursor,
      std::span<const RelationId> unreadable_index_ids = {});

  // Whether the plan of `statement` can be used without refresh_statement.
  [[nodiscard]] bool is_current(const PreparedStatement& statement) const {
    return statement.catalog_generation != 0 &&
           statement.catalog_generation == session_.catalog.get_generation() &&
           (statement.compiled->literal_enum_types.empty() || !has_analysis_since(statement)) &&
           std::ranges::all_of(statement.compiled->statistics_uses, [&](const StatisticsUse& use) {
             return use.is_current(session_.get_time());
           });
  }
  // Plans `statement` again if one of its tables has changed, or their statistics have much.
  Task<> refresh_statement(PreparedStatement& statement);
  // Whether the names of `compiled`, which shards have accepted, still have the same meaning.
  Task<bool> has_current_names(const CompiledStatement& compiled);

  // Call it when the session becomes idle. Frees the charged syntax trees and plans that exceed
  // LoopContext::idle_statement_pool.
  void evict_statements();
  [[nodiscard]] bool is_statement_evicted(std::string_view name) const;
  // Compiles an evicted statement again.
  Task<> restore_statement(PreparedStatement& statement);

  // The empty name is the unnamed statement. Throws 42P05 if another name is in use.
  void add_statement(std::string_view name, PreparedStatementPtr statement);
  // Throws 26000.
  [[nodiscard]] const PreparedStatementPtr& get_statement(std::string_view name) const;
  // Returns whether the statement existed.
  bool remove_statement(std::string_view name);
  void remove_named_statements() { named_statements_.clear(); }

 private:
  // In PostgreSQL, ANALYZE makes a prepared statement read its literals again.
  [[nodiscard]] bool has_analysis_since(const PreparedStatement& statement) const;
  // Records in `compiled` the relations and the statistics that the plan is made from.
  Task<PlannedStatement> plan_query(const ast::Statement& query,
                                    std::span<const DataType> declared_types,
                                    ParameterPolicy policy, CompiledStatement& compiled);
  // The same for a Parse message with named types among `type_oids`, for which
  // `compiled.declared_types` has kUnknown.
  Task<PlannedStatement> plan_query_with_named_types(const ast::Statement& query,
                                                     std::span<const uint32_t> type_oids,
                                                     CompiledStatement& compiled);
  // Plans `query` over `compiled.relations`.
  Task<PlannedStatement> plan_resolved_query(const ast::Statement& query,
                                             std::span<const DataType> declared_types,
                                             ParameterPolicy policy, CompiledStatement& compiled);
  // Throws if Parse has described `statement` from definitions that its lock did not protect, and
  // `tables` give other types.
  Task<> verify_parsed_types(const PreparedStatement& statement);
  [[nodiscard]] PlanCache::Key add_scope(PlanCache::Key key) const {
    // A client that sends the same text must not get a plan without policies.
    key.scope_id = (session_.catalog.get_scope_id() << 1) | uint64_t{bypasses_row_security_};
    return key;
  }
  [[nodiscard]] bool needs_row_security_rules(std::span<const DescriptorPtr> tables) const;
  void describe_result(CompiledStatement& compiled) const;

  SessionContext& session_;
  bool bypasses_row_security_;
  PreparedStatementPtr unnamed_statement_;
  absl::flat_hash_map<std::string, PreparedStatementPtr> named_statements_;
  // A charged statement has been compiled since evict_statements.
  bool needs_eviction_check_ = false;
  bool has_evicted_statement_ = false;
};

}  // namespace tessera
