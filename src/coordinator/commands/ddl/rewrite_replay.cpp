#include "coordinator/commands/ddl/rewrite_replay.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>
#include <memory>
#include <utility>

#include "catalog/entry_types.h"
#include "catalog/object_dependencies.h"
#include "catalog/table_indexes.h"
#include "coordinator/commands/ddl/background_transaction.h"
#include "coordinator/commands/ddl/dependencies.h"
#include "coordinator/commands/ddl/relation_versions.h"
#include "coordinator/commands/ddl/rewrite_manifest.h"
#include "coordinator/commands/ddl/sequence_ddl.h"
#include "coordinator/commands/ddl/table_loader.h"
#include "coordinator/routines/sequences/sequence_functions.h"
#include "sql/parser/parser.h"
#include "sql/plan/row_batch.h"
#include "transaction/index_versions.h"
#include "transaction/request_shards.h"

namespace tessera {
namespace {

constexpr size_t kProbeBatchRowCount = 256;

// Other entries of the catalog must agree with these parts of a table.
bool has_same_links(const RelationDescriptor& left, const RelationDescriptor& right) {
  return left.get_qualified_name() == right.get_qualified_name() &&
         std::ranges::equal(left.foreign_keys, right.foreign_keys, {}, &ForeignKey::name,
                            &ForeignKey::name) &&
         left.referencing_keys.size() == right.referencing_keys.size() &&
         left.triggers.size() == right.triggers.size() &&
         std::ranges::equal(left.partitioning.get_tree().partitions,
                            right.partitioning.get_tree().partitions, {}, &Partition::oid,
                            &Partition::oid);
}

// Whether the catalog's other entries stay valid if `changed` replaces `table`.
Task<bool> fits_catalog(SessionContext& session, const RelationDescriptor& table,
                        const RelationDescriptor& changed) {
  if (!has_same_links(table, changed)) co_return false;
  const auto find_object = [&](uint32_t oid) {
    return session.catalog.find_object(oid, SessionCatalog::Source::kCatalog);
  };
  for (const uint32_t oid : list_dependencies(changed)) {
    if (!co_await find_object(oid)) co_return false;
  }
  for (const TypeId type : list_used_types(changed)) {
    const DescriptorPtr entry = co_await find_object(get_type_entry_oid(type));
    if (!entry || find_entry_type(*entry) != type) co_return false;
  }
  for (uint32_t index = 0; index < table.columns.size(); ++index) {
    const ColumnDescriptor& column = changed.columns[index];
    if (column.type == table.columns[index].type && !column.is_dropped) continue;
    if (!(co_await lock_column_views(session, table, index)).empty()) co_return false;
  }
  if (changed.columns == table.columns) co_return true;
  co_return std::ranges::none_of(
      co_await find_dependents(session, table),
      [&](const DescriptorPtr& user) { return uses_entry_type(*user, table); });
}

// `volatilities` are values of pg_proc.provolatile.
bool has_routine(const RewriteRecord& record, std::string_view volatilities) {
  return std::ranges::any_of(record.entries, [&](const auto& entry) {
    return entry.second->kind == RelationKind::kRoutine &&
           volatilities.find(entry.second->get_routine().volatility) != std::string_view::npos;
  });
}

// The bodies of routines resolve the present types, not those of `record`.
Task<bool> has_changed_type(SessionContext& session, const RewriteRecord& record) {
  for (const auto& [oid, entry] : record.entries) {
    if (entry->kind != RelationKind::kType) continue;
    const DescriptorPtr current =
        co_await session.catalog.find_object(oid, SessionCatalog::Source::kCatalog);
    if (!current || current->version != entry->version) co_return true;
  }
  co_return false;
}

// Whether the replay of `record` can get another result from the call than the rewrite did.
bool reads_unrecorded_state(const RewriteRecord& record, const SessionFunction& function,
                            std::span<const Value> arguments) {
  // An added serial column replaces no value.
  if (function.name == "nextval") {
    return std::ranges::any_of(record.new_values, [](const auto& entry) {
      return absl::StrContains(entry.second, "nextval");
    });
  }
  if (function.name != "current_setting") return function.name != kAliasResolverName;
  if (arguments.front().is_null()) return false;
  // A record has all settings of applications.
  const std::string name(arguments.front().get_string());
  return !absl::StrContains(name, '.') && !record.settings.contains(name);
}

// Whether `text` contains `word` other than as a part of a longer name.
bool has_word(std::string_view text, std::string_view word) {
  const auto is_name_character = [text](size_t offset) {
    return offset < text.size() && (absl::ascii_isalnum(text[offset]) || text[offset] == '_');
  };
  for (size_t offset = text.find(word); offset != std::string_view::npos;
       offset = text.find(word, offset + 1)) {
    if ((offset == 0 || !is_name_character(offset - 1)) && !is_name_character(offset + word.size()))
      return true;
  }
  return false;
}

// Whether `record` leaves the text of each value in the column `index` unchanged.
bool preserves_column_text(const RewriteRecord& record, uint32_t index) {
  const ColumnDescriptor& old_column = record.source.columns[index];
  const ColumnDescriptor& new_column = record.target.columns[index];
  const auto conversion = record.new_values.find(index);
  if (conversion != record.new_values.end() && conversion->second != format_name(old_column.name))
    return false;
  return old_column.type == new_column.type ||
         (is_integer_type(old_column.type.id) &&
          (is_integer_type(new_column.type.id) || new_column.type.id == TypeId::kText));
}

// A repair ends with such a rewrite. A false positive only causes a needless comparison.
bool can_be_repair(const RewriteRecord& record) {
  return record.new_values.empty() && record.source.placement == record.target.placement &&
         record.source.primary_key == record.target.primary_key &&
         record.source.columns.size() == record.target.columns.size();
}

class EmptyStream final : public ShardStream {
 public:
  Task<bool> read_batch(std::string& /*batch*/) override { co_return false; }
};

// Discards the rows that a statement inserts into one table on other shards than `shard_ids`.
class InsertFilter final : public ShardDispatcher {
 public:
  // `shard_ids` are ascending, and outlive this object.
  InsertFilter(ShardDispatcher& inner, RelationId table_id, std::span<const ShardId> shard_ids)
      : inner_(inner), table_id_(table_id), shard_ids_(shard_ids) {}

  [[nodiscard]] uint32_t get_shard_count() const override { return inner_.get_shard_count(); }
  Task<> acquire_snapshot(SnapshotKind kind) override { return inner_.acquire_snapshot(kind); }
  std::unique_ptr<ShardStream> start_request(ShardRequest request) override {
    if (request.relation.relation_id == table_id_) {
      std::erase_if(request.shards, [this](const ShardInput& input) {
        return !std::ranges::binary_search(shard_ids_, input.shard_id);
      });
    }
    if (request.shards.empty()) return std::make_unique<EmptyStream>();
    return inner_.start_request(std::move(request));
  }
  Task<> yield_if_needed() override { return inner_.yield_if_needed(); }

 private:
  ShardDispatcher& inner_;
  RelationId table_id_;
  std::span<const ShardId> shard_ids_;
};

std::vector<ShardId> subtract_shards(std::span<const ShardId> left,
                                     std::span<const ShardId> right) {
  std::vector<ShardId> shard_ids;
  std::ranges::set_difference(left, right, std::back_inserter(shard_ids));
  return shard_ids;
}

Task<> change_on_shards(SessionContext& session, RelationChange change,
                        std::span<const ShardId> shard_ids) {
  session.transaction.begin_statement();
  return session.transaction.get_distributed_transaction().change_relation(change, shard_ids);
}

}  // namespace

bool Violations::add_violation(const SqlError& error) {
  if (error.sqlstate == SqlState::kProgramLimitExceeded && allows_comparison()) {
    ++limit_error_count_;
    spdlog::warn("repairing again without {}: {}",
                 allows_comparison() ? "converting saved rows to text"
                                     : "comparing the table with its former rows",
                 error.message);
    return true;
  }
  const bool is_new = (error.sqlstate == SqlState::kNotNullViolation &&
                       column_names_.insert(error.column_name).second) ||
                      (error.sqlstate == SqlState::kCheckViolation &&
                       check_names_.insert(error.constraint_name).second);
  if (is_new) spdlog::warn("repairing again without a constraint: {}", error.message);
  return is_new;
}

void Violations::relax_constraints(RelationDescriptor& table) const {
  for (uint32_t index = 0; index < table.columns.size(); ++index) {
    ColumnDescriptor& column = table.columns[index];
    if (column_names_.contains(column.name) && column.identity == ColumnIdentity::kNone &&
        std::ranges::count(table.primary_key, index) == 0) {
      column.is_not_null = false;
    }
  }
  for (CheckConstraint& check : table.check_constraints) {
    if (check_names_.contains(check.name)) check.is_validated = false;
  }
}

const RewriteRecord* RewriteReplay::find_record(RelationDescriptor RewriteRecord::* side,
                                                RelationId id) const {
  // A source has a second rewrite, with a higher id, if a repair has undone the first.
  const RewriteRecord* found = nullptr;
  for (const RewriteRecord& record : records_) {
    if (record.is_transfer()) continue;
    if ((record.*side).id == id && (found == nullptr || record.target.id > found->target.id))
      found = &record;
  }
  return found;
}

Task<> RewriteReplay::adopt_later_definition() {
  const RelationDescriptor stored = table_;
  while (const RewriteRecord* record = find_record(&RewriteRecord::source, table_.id)) {
    if (!co_await fits_catalog(session_, stored, record->target)) break;
    table_ = record->target;
    // The catalog can have lost the later roles, and these can have changed since the abandonment.
    table_.owner_oid = stored.owner_oid;
    table_.acl = stored.acl;
    table_.comments = stored.comments;
  }
}

Task<> RewriteReplay::find_steps() {
  LoopContext& loop = session_.loop;
  const uint32_t shard_count = loop.cluster_view.get_shard_count();
  for (const RewriteRecord* record = find_record(&RewriteRecord::source, table_.id);
       record != nullptr; record = find_record(&RewriteRecord::source, record->target.id)) {
    const std::vector<ShardId> shard_ids = list_relation_shards(record->target, shard_count);
    const std::vector<ShardId> missing_ids =
        co_await list_shards_without_relation(loop, record->target.id, shard_ids);
    later_relations_.push_back({&record->target, subtract_shards(shard_ids, missing_ids)});
  }
  std::vector<ShardId> missing_ids = co_await list_shards_without_relation(
      loop, table_.id, list_relation_shards(table_, shard_count));
  for (const RewriteRecord* record = find_record(&RewriteRecord::target, table_.id);
       record != nullptr && !missing_ids.empty();
       record = find_record(&RewriteRecord::target, record->source.id)) {
    const std::vector<ShardId> all_ids = list_relation_shards(record->source, shard_count);
    const std::vector<ShardId> shard_ids = record->changes_shards() ? all_ids : missing_ids;
    Step step{.record = record, .target_shard_ids = std::move(missing_ids)};
    step.stored_source_shard_ids = subtract_shards(
        all_ids, co_await list_shards_without_relation(loop, record->source.id, all_ids));
    missing_ids = subtract_shards(shard_ids, step.stored_source_shard_ids);
    step.source_shard_ids = subtract_shards(shard_ids, missing_ids);
    step.missing_source_shard_ids = missing_ids;
    for (const ShardId& shard_id : step.source_shard_ids) {
      if (!co_await has_relation_version(loop, {record->source.id, kRetiredRelationVersion},
                                         {&shard_id, 1}))
        step.stale_source_shard_ids.push_back(shard_id);
    }
    steps_.insert(steps_.begin(), std::move(step));
  }
  has_complete_source_ = missing_ids.empty();
  // The sources of archived rewrites are normally gone.
  steps_.erase(steps_.begin(), std::ranges::find_if(steps_, [](const Step& step) {
                 return !step.source_shard_ids.empty();
               }));
  co_await find_records_before_repair();
}

// A replay also writes to the shards that already have its target. Those that then lose the repair
// lack these rows, although they have the target.
Task<> RewriteReplay::find_records_before_repair() {
  const auto newest_repair = std::ranges::find_if(
      steps_.rbegin(), steps_.rend(), [](const Step& step) { return can_be_repair(*step.record); });
  const bool has_later_repair = std::ranges::any_of(later_relations_, [this](const auto& later) {
    return can_be_repair(*find_record(&RewriteRecord::target, later.relation->id));
  });
  if (!has_later_repair && newest_repair == steps_.rend()) co_return;
  const RelationId repaired_id = has_later_repair ? table_.id : newest_repair->record->source.id;
  for (const RewriteRecord* record = find_record(&RewriteRecord::target, repaired_id);
       record != nullptr; record = find_record(&RewriteRecord::target, record->source.id)) {
    const std::vector<ShardId> all_ids =
        list_relation_shards(record->source, session_.loop.cluster_view.get_shard_count());
    const std::vector<ShardId> missing_ids =
        co_await list_shards_without_relation(session_.loop, record->source.id, all_ids);
    records_before_repair_.emplace_back(record, subtract_shards(all_ids, missing_ids));
  }
}

Task<> RewriteReplay::skip_used_values(uint32_t column_index) {
  if (table_.columns[column_index].is_dropped) co_return;
  std::vector<RelationDescriptor> relations{strip_table(table_)};
  for (const Step& step : steps_) {
    for (const ShardId shard_id : step.stored_source_shard_ids)
      relations.push_back(select_relation_shard(step.record->source, shard_id));
  }
  std::erase_if(relations, [&](const RelationDescriptor& relation) {
    return column_index >= relation.columns.size() ||
           !is_integer_type(relation.columns[column_index].type.id);
  });
  for (const DescriptorPtr& sequence :
       co_await lock_owned_sequences(session_, table_, column_index)) {
    const SequenceDefinition& definition = get_sequence(*sequence);
    const bool is_ascending = definition.increment > 0;
    for (const RelationDescriptor& relation : relations) {
      std::vector<DescriptorPtr> tables{std::make_shared<RelationDescriptor>(relation)};
      std::string text = fmt::format("SELECT {0}({1}) FROM {2} WHERE {1} BETWEEN {3} AND {4}",
                                     is_ascending ? "max" : "min",
                                     format_name(relation.columns[column_index].name),
                                     format_qualified_name(relation.get_qualified_name()),
                                     definition.min_value, definition.max_value);
      const auto plan =
          co_await plan_definition_query(session_, std::move(text), std::move(tables));
      const Value limit = (co_await session_.transaction.run_plan(plan)).value()[0];
      if (limit.is_null()) continue;
      const SequenceArgument argument{.oid = sequence->oid};
      const int64_t last_value =
          (co_await read_sequence_position(session_, argument, /*follows_name=*/false)).last_value;
      if (is_ascending ? limit.get_integer() >= last_value : limit.get_integer() <= last_value)
        co_await set_sequence_value(session_, argument, limit.get_integer(), /*is_called=*/true);
    }
  }
}

Task<> RewriteReplay::prepare_conversions(const RewriteRecord& record) {
  for (const auto& [name, value] : record.settings)
    session_.settings.change_setting(name, value, /*is_local=*/true);
  session_.catalog.set_recorded_entries(record.entries);
  if (const std::optional<int64_t> timestamp = record.transaction_timestamp) {
    session_.transaction.set_transaction_timestamp(*timestamp);
    session_.transaction.set_statement_timestamp(*timestamp);
  }
  const std::set<uint32_t> unstable_inputs = unstable_columns_;
  for (size_t index = record.source.columns.size(); index < record.target.columns.size(); ++index) {
    unstable_columns_.insert(index);
    co_await skip_used_values(index);
  }
  for (const auto& [index, text] : record.new_values) {
    if (!record.transaction_timestamp) {
      const std::vector<ast::Statement> statements = parse_statements("SELECT " + text);
      co_await session_.catalog.lock_definition_types(statements.front().referenced_tables);
    }
    const Volatility volatility =
        co_await find_conversion_volatility(session_, record.source, text);
    const auto is_input = [&](uint32_t input) {
      return input < record.source.columns.size() &&
             has_word(text, format_name(record.source.columns[input].name));
    };
    if (volatility == Volatility::kVolatile || std::ranges::any_of(unstable_inputs, is_input))
      unstable_columns_.insert(index);
    if (volatility == Volatility::kVolatile) co_await skip_used_values(index);
  }
}

std::vector<ShardId> RewriteReplay::list_uncertain_shards(const Step& step) const {
  const RelationDescriptor& target = step.record->target;
  if (!step.record->changes_shards() || !target.is_hash_distributed()) return {};
  const bool is_unstable = unstable_columns_.contains(target.placement.distribution_column);
  // A lost update of the primary key is a lost deletion and insertion.
  if (!is_unstable && !target.primary_key.empty() && !has_global_primary_key(target)) return {};
  std::vector<ShardId> shard_ids =
      is_unstable ? step.source_shard_ids : step.stale_source_shard_ids;
  if (&step != &steps_.front())
    std::ranges::copy(step.missing_source_shard_ids, std::back_inserter(shard_ids));
  return shard_ids;
}

bool RewriteReplay::has_unstable_key(const RelationDescriptor& relation) const {
  return std::ranges::any_of(relation.primary_key,
                             [this](uint32_t index) { return unstable_columns_.contains(index); });
}

bool RewriteReplay::keeps_primary_key(const RewriteRecord& record) const {
  return !record.target.primary_key.empty() &&
         std::ranges::none_of(record.target.primary_key, [&](uint32_t index) {
           return unstable_columns_.contains(index) || record.new_values.contains(index);
         });
}

Task<> RewriteReplay::save_rows(const RelationDescriptor& relation,
                                std::span<const ShardId> shard_ids,
                                std::span<const std::string> keys) {
  return save_unconverted_rows(session_, table_, relation, shard_ids, violations_.get_saved_types(),
                               keys);
}

Task<> RewriteReplay::compare_source(const RewriteRecord& record,
                                     std::span<const ShardId> shard_ids) {
  if (!violations_.allows_comparison()) co_return;
  const std::vector<uint32_t> column_indexes = list_preserved_columns(record);
  co_await save_missing_rows(session_, table_, record.source, shard_ids,
                             violations_.get_saved_types(), column_indexes);
}

Task<> RewriteReplay::set_rows_aside() {
  co_await lock_on_shards(session_, table_);
  co_await save_rows(table_,
                     list_relation_shards(table_, session_.loop.cluster_view.get_shard_count()));
  std::vector<DescriptorPtr> tables{std::make_shared<RelationDescriptor>(strip_table(table_))};
  co_await session_.transaction.run_plan(co_await plan_definition_query(
      session_, "DELETE FROM " + format_qualified_name(table_.get_qualified_name()),
      std::move(tables)));
}

Task<std::vector<std::string>> RewriteReplay::list_failing_keys(const Step& step,
                                                                RelationDescriptor target) {
  const RewriteRecord& record = *step.record;
  std::vector<std::string> keys;
  // Nothing would undo the writes of a routine that fails.
  if (record.new_values.empty() || has_routine(record, "v")) co_return keys;
  // Violations relaxes the other constraints. Without a primary key, the plan writes no global
  // entry.
  for (uint32_t index = 0; index < target.columns.size(); ++index)
    target.columns[index].is_not_null = std::ranges::count(target.primary_key, index) > 0;
  target.check_constraints.clear();
  target.primary_key.clear();
  InsertFilter filter(session_.transaction.get_distributed_transaction(), target.id, {});
  const RowCopyOptions options{.reads_parameters = true};
  const auto conversion = co_await plan_row_copy(session_, record.source, std::move(target),
                                                 record.new_values, options);
  size_t key_bytes = 0;
  for (const ShardId shard_id : list_input_shards(step)) {
    const auto plan =
        co_await plan_keyed_scan(session_, select_relation_shard(record.source, shard_id));
    const std::unique_ptr<StatementExecution> scan = session_.transaction.start_plan(plan, {});
    scan->exclude_suspension();
    RowBatch batch;
    for (bool has_more_rows = true; has_more_rows;) {
      has_more_rows = co_await scan->read_rows(batch, kProbeBatchRowCount);
      for (size_t index = 0; index < batch.get_row_count(); ++index) {
        const std::span<const Value> row = batch.get_row(index);
        Row parameters(row.begin(), row.end() - 1);
        try {
          co_await count_affected_rows(session_.transaction.start_execution(
              conversion, std::move(parameters), filter, /*allows_whole_statement=*/false));
        } catch (const SqlError& error) {
          key_bytes += row.back().get_string().size();
          if (is_repeatable_failure(error) || key_bytes > kMaxListedKeyBytes) throw;
          keys.emplace_back(row.back().get_string());
        }
      }
      co_await filter.yield_if_needed();
    }
  }
  co_return keys;
}

Task<> RewriteReplay::run_copy(const Step& step, RelationDescriptor source,
                               RelationDescriptor target, RowCopyOptions options,
                               ShardDispatcher& dispatcher) {
  const RewriteRecord& record = *step.record;
  options.omitted_keys = failing_keys_;
  options.keeps_row_keys = record.keeps_row_keys();
  options.qualifies_row_keys = record.has_ambiguous_keys();
  const auto plan = co_await plan_row_copy(session_, std::move(source), std::move(target),
                                           record.new_values, options);
  session_.transaction.begin_statement();
  co_await count_affected_rows(session_.transaction.start_execution(plan, {}, dispatcher));
}

Task<bool> RewriteReplay::try_copy_by_manifest(const Step& step, RelationDescriptor target) {
  const RewriteRecord& record = *step.record;
  if (record.manifest_id == 0 || !has_original_keys_) co_return false;
  const auto manifest = std::make_shared<RelationDescriptor>(describe_manifest(record));
  const std::vector<ShardId> missing_ids = co_await list_shards_without_relation(
      session_.loop, manifest->id,
      list_relation_shards(*manifest, session_.loop.cluster_view.get_shard_count()));
  // It lacks the rows that an earlier repair has copied.
  if (!std::ranges::includes(step.target_shard_ids, missing_ids)) co_return false;

  // One statement reads both relations on all of their shards.
  RelationDescriptor source = strip_table(record.source);
  source.version = kRetiredRelationVersion;
  source.primary_key.clear();
  if (&step == &steps_.front())
    co_await change_on_shards(session_, {source.id, 0, source.version},
                              step.missing_source_shard_ids);
  co_await change_on_shards(session_, {manifest->id, 0, manifest->version}, missing_ids);
  const bool is_last = &step == &steps_.back();
  // The next step reads only the shards that lack this target.
  if (!is_last) target.placement = {.shard_id = step.target_shard_ids.front()};
  RowCopyOptions options{.skips_existing_keys = is_last && keeps_primary_key(record),
                         .manifest = manifest};
  co_await run_copy(step, std::move(source), std::move(target), std::move(options),
                    session_.transaction.get_distributed_transaction());
  co_await change_on_shards(session_, {manifest->id, manifest->version, 0}, missing_ids);
  has_displaced_rows_ = true;
  co_return true;
}

Task<> RewriteReplay::copy_all_rows(const Step& step, RelationDescriptor target) {
  const RelationDescriptor& source = step.record->source;
  if (&step != restarted_step_) co_await save_rows(source, step.source_shard_ids);
  if (&step == &steps_.back()) {
    co_await set_rows_aside();
  } else {
    target.placement = {.shard_id = step.target_shard_ids.front()};
  }
  for (const ShardId shard_id : list_input_shards(step)) {
    co_await run_copy(step, select_relation_shard(source, shard_id), target, {},
                      session_.transaction.get_distributed_transaction());
  }
}

Task<> RewriteReplay::copy_by_shard(const Step& step, RelationDescriptor target) {
  const RewriteRecord& record = *step.record;
  const bool is_last = &step == &steps_.back();
  // The shard to which a row belongs normally shows whether the target has it. Otherwise its
  // primary key does. Without either, the target starts again, or the rows are saved as well.
  const std::vector<ShardId> uncertain_ids = list_uncertain_shards(step);
  const bool compares_keys = !uncertain_ids.empty() && is_last && keeps_primary_key(record);
  if (!uncertain_ids.empty() && !compares_keys) {
    if (unstable_columns_.contains(target.placement.distribution_column)) {
      restarted_step_ = &step;
      co_return co_await copy_all_rows(step, std::move(target));
    }
    co_await save_rows(record.source, uncertain_ids);
  }
  const bool copies_displaced_rows = has_displaced_rows_ && !record.changes_shards();
  has_displaced_rows_ = copies_displaced_rows;
  ShardDispatcher& transaction = session_.transaction.get_distributed_transaction();
  InsertFilter filter(transaction, target.id, step.target_shard_ids);
  for (const ShardId shard_id : list_input_shards(step)) {
    if (copies_displaced_rows && !is_last) target.placement = {.shard_id = shard_id};
    const bool skips_existing_keys =
        copies_displaced_rows ? is_last && keeps_primary_key(record)
                              : compares_keys && std::ranges::count(uncertain_ids, shard_id) > 0;
    const bool is_filtered = !skips_existing_keys && !copies_displaced_rows;
    RowCopyOptions options{.skips_existing_keys = skips_existing_keys};
    co_await run_copy(step, select_relation_shard(record.source, shard_id), target,
                      std::move(options), is_filtered ? filter : transaction);
  }
}

std::vector<ShardId> RewriteReplay::list_input_shards(const Step& step) const {
  if (restarted_step_ != nullptr && &step > restarted_step_)
    return {std::prev(&step)->target_shard_ids.front()};
  std::vector<ShardId> shard_ids = step.source_shard_ids;
  if (&step != &steps_.front())
    std::ranges::copy(step.missing_source_shard_ids, std::back_inserter(shard_ids));
  return shard_ids;
}

Task<> RewriteReplay::run_step(const Step& step, bool saves_failing_rows) {
  const RewriteRecord& record = *step.record;
  RelationDescriptor target = record.target;
  violations_.relax_constraints(target);
  target.indexes.clear();
  target.version = table_.version;
  if (target.id != table_.id) {
    target.version = kRetiredRelationVersion;
    co_await change_on_shards(session_, {target.id, 0, target.version}, step.target_shard_ids);
  }
  // InsertFilter discards global entries too. The repair builds all of them afterwards.
  target.primary_key_index_id = session_.loop.id_allocator.allocate_unique_id();
  for (const auto& [id, version] : list_index_storage(target))
    co_await change_table_storage(session_, target, {id, 0, version});
  // A stale plan could still write to the source on a shard that has lost the rewrite.
  co_await change_on_shards(session_,
                            {record.source.id, kAnyRelationVersion, kRetiredRelationVersion},
                            step.source_shard_ids);

  co_await prepare_conversions(record);
  bool has_other_inputs = false;
  session_.call_listener = [&](const SessionFunction& function, std::span<const Value> arguments) {
    has_other_inputs |= reads_unrecorded_state(record, function, arguments);
  };
  const absl::Cleanup remove_listener = [this] { session_.call_listener = nullptr; };
  if (saves_failing_rows) failing_keys_ = co_await list_failing_keys(step, target);
  if (!failing_keys_.empty()) {
    const std::vector<ShardId> shard_ids = list_input_shards(step);
    co_await save_rows(record.source, shard_ids, failing_keys_);
  }
  if (restarted_step_ != nullptr) {
    co_await copy_all_rows(step, target);
  } else if (!co_await try_copy_by_manifest(step, target)) {
    co_await copy_by_shard(step, target);
  }
  // No record has the state of the session, or of the relations that a function has locked.
  const bool can_read_tables =
      record.new_values.empty() ? has_routine(record, "sv") : !record.entries.empty();
  if (!has_other_inputs && has_routine(record, "isv"))
    has_other_inputs = co_await has_changed_type(session_, record);
  if (has_other_inputs ||
      (can_read_tables && session_.access_share_locks.get_lock_count() > initial_lock_count_)) {
    const std::vector<ShardId> shard_ids = list_input_shards(step);
    co_await save_rows(record.source, shard_ids);
  }
  has_original_keys_ = target.primary_key.empty() ? has_original_keys_ && record.keeps_row_keys() &&
                                                        record.transaction_timestamp.has_value()
                                                  : !has_unstable_key(target);
  for (const auto& [id, version] : list_index_storage(target))
    co_await change_table_storage(session_, target, {id, version, 0});
}

Task<> RewriteReplay::copy_rows(bool saves_failing_rows) {
  initial_lock_count_ = session_.access_share_locks.get_lock_count();
  const SessionSettings initial_settings = session_.settings;
  for (const Step& step : steps_) {
    // Unlike RESET, this makes the custom settings of the previous record undefined.
    session_.settings = initial_settings;
    co_await run_step(step, saves_failing_rows);
  }
  session_.catalog.set_recorded_entries({});
  co_await save_unidentified_rows();
}

std::vector<uint32_t> RewriteReplay::list_preserved_columns(const RewriteRecord& record) const {
  std::vector<const RewriteRecord*> chain{find_record(&RewriteRecord::target, table_.id)};
  while (chain.back() != &record)
    chain.push_back(find_record(&RewriteRecord::target, chain.back()->source.id));
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < record.source.columns.size(); ++index) {
    const auto preserves_column = [index](const RewriteRecord* later) {
      return preserves_column_text(*later, index);
    };
    if (!table_.columns[index].is_dropped && std::ranges::all_of(chain, preserves_column))
      indexes.push_back(index);
  }
  return indexes;
}

Task<> RewriteReplay::save_unidentified_rows() {
  const auto has_primary_key = [](const Step& step) {
    return !step.record->source.primary_key.empty() || !step.record->target.primary_key.empty();
  };
  // An UPDATE cannot change a generated key.
  if (std::ranges::none_of(steps_, has_primary_key)) co_return;
  for (const Step& step : steps_) {
    const bool precedes_distribution =
        std::any_of(&step, &std::as_const(steps_).back() + 1, [](const Step& later) {
          return later.record->changes_shards() && later.record->target.is_hash_distributed();
        });
    // From `restarted_step_` on, copy_all_rows has copied or saved each row.
    if (!precedes_distribution || &step == restarted_step_) break;
    co_await compare_source(*step.record, step.stale_source_shard_ids);
  }
}

Task<> RewriteReplay::save_earlier_rows() {
  for (const Step& step : steps_) co_await save_rows(step.record->source, step.source_shard_ids);
}

Task<> RewriteReplay::save_rows_of_lost_repair() {
  for (const auto& [record, shard_ids] : records_before_repair_) {
    co_await compare_source(*record, shard_ids);
  }
}

Task<> RewriteReplay::save_later_rows() {
  if (later_relations_.empty()) co_return;
  co_await save_rows(*later_relations_.back().relation, later_relations_.back().shard_ids);
  for (const auto& [relation, shard_ids] : later_relations_) {
    co_await change_on_shards(session_, {relation->id, kAnyRelationVersion, 0}, shard_ids);
    for (const RelationVersion& index : list_index_storage(*relation))
      co_await force_relation_version(session_, {index.relation_id, 0}, shard_ids);
  }
}

}  // namespace tessera
