#include "cli/backup/restore.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/core.h>

#include <algorithm>
#include <deque>
#include <set>
#include <thread>

#include "catalog/table_indexes.h"
#include "cli/backup/backup_caller.h"
#include "cli/backup/relation_loading.h"
#include "cli/backup/replay_batch.h"
#include "cli/backup/restore_session.h"
#include "cli/backup/restore_source.h"
#include "cli/backup/shard_mapping.h"
#include "coordinator/backup/restore_steps.h"
#include "coordinator/schema/access_control/role_cache.h"
#include "coordinator/schema/access_control/session_access.h"
#include "coordinator/schema/catalog/catalog_plans.h"

namespace tessera::backup {
namespace {

using proto::BackupRequest;

// A failure repeats about this many bytes of rows, or one shard.
constexpr uint64_t kRestoreRangeSize = uint64_t{64} << 20;

using RestoredTables = absl::flat_hash_map<RelationId, const RelationDescriptor*>;

// Each step is a transaction that also records its name, so it takes effect exactly once.
class ClusterRestore {
 public:
  ClusterRestore(const RestorePlan& plan, const RestoreSource& source, uint32_t shard_count,
                 size_t thread_count, bool is_standby)
      : plan_(plan),
        source_(source),
        mapping_{plan.base.shard_count(), shard_count},
        is_standby_(is_standby),
        sessions_(thread_count) {
    for (const auto& [key, entry] : source.get_catalog().get_entries()) entries_.push_back(entry);
    if (is_standby) prepare_standby_entries();
    for (RelationDescriptor& entry : entries_) {
      // The new cluster's shards have had no revocation and no abandonment.
      entry.lock_revocation_count = 0;
      entry.verified_id_block = 0;
      for (IndexDescriptor& index : entry.indexes) index.has_outdated_entries = false;
      if (entry.kind != RelationKind::kTable) continue;
      if (!entry.is_hash_distributed())
        entry.placement.shard_id = mapping_.find_targets(entry.placement.shard_id).first;
      tables_[entry.id] = &entry;
    }
  }

  // `interrupted` can be empty. Throws if the cluster has been used, and then changes nothing.
  void begin_restore(const proto::RestoreState& interrupted) {
    const uint64_t max_range_count = std::min(mapping_.source_count, mapping_.target_count);
    range_count_ = interrupted.range_count() != 0
                       ? interrupted.range_count()
                       : std::min(max_range_count,
                                  sessions_.size() + source_.get_byte_count() / kRestoreRangeSize);
    BackupRequest request;
    BackupRequest::BeginRestore& begin = *request.mutable_begin_restore();
    begin.mutable_state()->set_source_id(plan_.source_id);
    begin.mutable_state()->set_timestamp(plan_.point.timestamp());
    begin.mutable_state()->set_range_count(range_count_);
    begin.mutable_state()->set_is_standby(is_standby_);
    begin.set_cluster_name(plan_.base.cluster_name());
    for (const RelationDescriptor& entry : entries_) {
      if (entry.kind == RelationKind::kDatabase)
        begin.add_databases(encode_relation_descriptor(entry));
    }
    for (const auto& [key, state] : source_.get_catalog().get_sequence_states()) {
      if (state.id() == kOidCounterId) *begin.add_counters() = state;
    }
    run_transaction(0,
                    [&](SqlConnection& connection) { send_backup_request(connection, request); });
  }

  void finish_restore() {
    if (is_standby_) {
      begin_standby();
    } else {
      sessions_[0].fetch_rows(
          fmt::format("SELECT tessera_skip_xact_ids({})", plan_.transaction_id));
    }
    ProgressMeter progress("Restored", 0);
    run_parallel_jobs(range_count_, sessions_.size(), [&](size_t index, size_t thread_index) {
      run_step(thread_index, fmt::format("rows {}", index), [&](SqlConnection& connection) {
        load_shards(connection, index * mapping_.target_count / range_count_,
                    (index + 1) * mapping_.target_count / range_count_, progress);
      });
    });
    progress.print_progress();
    build_indexes();
    run_step(0, kCatalogStepName, std::bind_front(&ClusterRestore::write_catalog, this));
  }

  // False if a concurrent restore has finished first.
  [[nodiscard]] bool has_written_catalog() const { return has_written_catalog_; }
  [[nodiscard]] size_t get_invalid_index_count() const { return failures_.get_count(); }

 private:
  using Statements = absl::FunctionRef<void(SqlConnection&)>;

  struct Session : RestoreSession {
    Session() : RestoreSession("") {}
  };

  void prepare_standby_entries() {
    std::set<uint32_t> omitted_oids;
    for (RelationDescriptor& entry : entries_) omitted_oids.merge(remove_unfinished_indexes(entry));
    std::erase_if(entries_, [&](const RelationDescriptor& entry) {
      return entry.kind == RelationKind::kIndex && omitted_oids.contains(entry.oid);
    });
    // The replay cannot allocate an OID for the source's first roles.
    if (std::ranges::count(entries_, RelationKind::kRoleList, &RelationDescriptor::kind) > 0)
      return;
    RelationDescriptor& roles = entries_.emplace_back(make_role_list_entry());
    roles.id = roles.oid = kRoleListOid;
    roles.version = 1;
    roles.definition = RoleListDefinition{};
  }

  void begin_standby() {
    BackupRequest request;
    request.set_begin_standby(plan_.transaction_id);
    sessions_[0].run_with_retries(
        [&](SqlConnection& connection) { send_backup_request(connection, request); });
    // The other coordinators get the cluster map before they can see a table.
    constexpr Duration kMapPropagationDelay = 1s;
    std::this_thread::sleep_for(kMapPropagationDelay);
  }

  void run_transaction(size_t thread_index, Statements run_statements) {
    sessions_[thread_index].run_with_retries([&](SqlConnection& connection) {
      connection.run_query("BEGIN ISOLATION LEVEL READ COMMITTED READ WRITE");
      run_statements(connection);
      connection.run_query("COMMIT");
    });
  }

  void run_step(size_t thread_index, std::string_view name, Statements run_statements) {
    BackupRequest request;
    request.set_begin_step(std::string(name));
    run_transaction(thread_index, [&](SqlConnection& connection) {
      if (send_backup_request(connection, request).is_applied()) run_statements(connection);
    });
  }

  void load_shards(SqlConnection& connection, ShardId first_id, ShardId end_id,
                   ProgressMeter& progress) const {
    for (const auto& [id, table] : tables_) create_relation(connection, *table, first_id, end_id);
    RangeLoader loader(connection, mapping_, first_id, end_id, &progress,
                       /*renumbers_rows=*/mapping_.source_count != mapping_.target_count);
    const auto [first_source_id, end_source_id] = mapping_.find_sources(first_id, end_id);
    source_.read_shards(first_source_id, end_source_id, [&](const BlockRow& row) {
      if (const auto table = tables_.find(row.relation_id); table != tables_.end())
        loader.add_row(*table->second, row);
    });
    loader.send_rows();
  }

  void build_indexes() {
    std::vector<RelationDescriptor*> tables;
    for (RelationDescriptor& entry : entries_) {
      if (entry.kind == RelationKind::kTable && !list_index_storage(entry).empty())
        tables.push_back(&entry);
    }
    fmt::print(stderr, "Building the indexes of {} tables\n", tables.size());
    run_parallel_jobs(tables.size(), sessions_.size(), [&](size_t index, size_t thread_index) {
      RelationDescriptor& table = *tables[index];
      if (has_global_primary_key(table)) build_index(thread_index, table, std::nullopt);
      for (uint32_t position = 0; position < table.indexes.size(); ++position)
        build_or_invalidate_index(thread_index, table, position);
    });
  }

  // A function or a domain in an index can have been redefined after its entries were written, so
  // that the rows no longer satisfy it. A resumed restore repeats the failed build.
  void build_or_invalidate_index(size_t thread_index, RelationDescriptor& table,
                                 uint32_t position) {
    try {
      build_index(thread_index, table, position);
    } catch (const QueryError& error) {
      if (!is_caused_by_rows(error)) throw;
      table.indexes[position].state = IndexState::kDeleteOnly;
      failures_.add_failure(describe_invalid_index(table, position), error.what());
    }
  }

  void build_index(size_t thread_index, const RelationDescriptor& table,
                   std::optional<uint32_t> position) {
    const RelationId id = position ? table.indexes[*position].id : table.primary_key_index_id;
    run_step(thread_index, fmt::format("index {}", id),
             [&](SqlConnection& connection) { load_index(connection, table, position); });
  }

  void write_catalog(SqlConnection& connection) {
    has_written_catalog_ = true;
    send_backup_request(connection, make_request(&BackupRequest::mutable_clear_catalog));
    std::map<RelationId, const proto::SequenceState*> states;
    for (const auto& [key, state] : source_.get_catalog().get_sequence_states())
      states[state.id()] = &state;
    BackupRequest request;
    BackupRequest::InsertEntries& batch = *request.mutable_insert_entries();
    size_t batch_size = 0;
    for (const RelationDescriptor& entry : entries_) {
      batch_size += (*batch.add_descriptors() = encode_relation_descriptor(entry)).size();
      if (entry.kind == RelationKind::kSequence && states.contains(entry.id))
        *batch.add_sequences() = *states.extract(entry.id).mapped();
      if (batch_size < kRestoreRequestSize && &entry != &entries_.back()) continue;
      send_backup_request(connection, request);
      batch.Clear();
      batch_size = 0;
    }
    if (!is_standby_) return;
    // The transaction that creates one of these sequences can still commit.
    for (const auto& [id, state] : states) {
      if (id >= kFirstUserRelationId) *batch.add_sequences() = *state;
    }
    send_backup_request(connection, request);
    proto::StandbyState& state = *request.mutable_write_standby_state()->mutable_state();
    state.set_archive_id(plan_.archive_id);
    state.set_timeline(plan_.source_id);
    *state.mutable_position() = plan_.point;
    state.set_transaction_id(plan_.transaction_id);
    send_backup_request(connection, request);
  }

  const RestorePlan& plan_;
  const RestoreSource& source_;
  const ShardMapping mapping_;
  const bool is_standby_;
  // One for each thread.
  std::vector<Session> sessions_;
  // As the new cluster gets them.
  std::deque<RelationDescriptor> entries_;
  RestoredTables tables_;
  FailureLog failures_;
  uint32_t range_count_ = 0;
  bool has_written_catalog_ = false;
};

// A deletion has no distribution value, so it cannot be routed to another shard.
void check_standby_plan(const RestorePlan& plan, uint32_t shard_count) {
  if (plan.archive_id == 0) {
    throw std::runtime_error(
        fmt::format(R"(a standby needs an archive, but "{}" is a backup)", plan.files->get_url()));
  }
  if (shard_count != plan.base.shard_count()) {
    throw std::runtime_error(
        fmt::format("a standby needs the source's {} shards, but the cluster has {}",
                    plan.base.shard_count(), shard_count));
  }
}

}  // namespace

void verify_backup(const BackupOptions& options) {
  const RestorePlan plan = plan_restore(options, {});
  std::ignore = RestoreSource(plan, options.thread_count, RestoreSource::Use::kVerification);
  fmt::print(stderr, "It can be restored to {}\n", format_wall_time(plan.point.wall_time()));
}

void restore_backup(const BackupOptions& options, bool is_standby) {
  const BackupCaller send_request = create_sql_caller();
  const proto::RestoreState interrupted =
      send_request(make_request(&BackupRequest::mutable_read_restore_state)).restore_state();
  const RestorePlan plan = plan_restore(options, interrupted);
  const uint32_t shard_count =
      send_request(make_request(&BackupRequest::mutable_describe_cluster)).shard_count();
  if (is_standby) check_standby_plan(plan, shard_count);
  const RestoreSource source(plan, options.thread_count, RestoreSource::Use::kCluster);
  ClusterRestore restore(plan, source, shard_count, options.thread_count, is_standby);
  restore.begin_restore(interrupted);
  try {
    restore.finish_restore();
  } catch (const std::exception& error) {
    throw std::runtime_error(fmt::format(
        "{}; the restore is incomplete, and the same command continues it", error.what()));
  }
  if (!restore.has_written_catalog())
    throw std::runtime_error("a restore needs a new cluster, but another one has just restored it");
  fmt::print(stderr, "The cluster is restored to {}\n", format_wall_time(plan.point.wall_time()));
  if (const size_t count = restore.get_invalid_index_count(); count > 0 && !is_standby) {
    throw std::runtime_error(fmt::format(
        "all rows are restored, but {} indexes are invalid; correct the cause and run REINDEX",
        count));
  }
}

}  // namespace tessera::backup
