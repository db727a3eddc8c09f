#include "coordinator/commands/ddl/rewrite_log.h"

#include <algorithm>
#include <array>
#include <iterator>
#include <memory>
#include <set>
#include <span>

#include "coordinator/commands/ddl/relation_versions.h"
#include "coordinator/commands/ddl/rewrite_manifest.h"
#include "coordinator/schema/catalog/catalog_plans.h"
#include "transaction/id_block.pb.h"
#include "transaction/index_versions.h"
#include "transaction/request_shards.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

constexpr RelationId kRewriteLogId = 41;
constexpr RelationId kRewriteArchiveId = 47;
constexpr size_t kMaxRecordShardCount = 16;
constexpr std::array kRecordedSettings = {"search_path",   "TimeZone",     "DateStyle",
                                          "IntervalStyle", "bytea_output", "extra_float_digits"};

std::set<ShardId> list_first_shards(const LoopContext& loop) {
  return list_record_shards(loop,
                            {.placement = {.kind = RelationPlacement::Kind::kHashDistributed}});
}

std::set<ShardId> list_rewrite_shards(const LoopContext& loop, const RewriteRecord& record) {
  return record.changes_shards() ? list_first_shards(loop)
                                 : list_record_shards(loop, record.source);
}

// Also returns those on which share_preceding_records can have stored it.
std::set<ShardId> list_archive_shards(const LoopContext& loop, const RewriteRecord& record) {
  std::set<ShardId> shard_ids = list_first_shards(loop);
  shard_ids.merge(list_rewrite_shards(loop, record));
  return shard_ids;
}

Row make_record_key(const RewriteRecord& record) {
  return {Value::from_integer(record.source.oid),
          Value::from_integer(static_cast<int64_t>(record.target.id))};
}

std::shared_ptr<const StatementPlan> plan_on_shard(std::string_view text, ShardId shard_id) {
  using enum TypeId;
  RelationDescriptor log =
      make_catalog_table(kRewriteLogId, "rewrites", 2,
                         {{"table_oid", kInt8}, {"target_id", kInt8}, {"record", kBytea}});
  RelationDescriptor archive = make_catalog_table(
      kRewriteArchiveId, "archive", 2,
      {{"table_oid", kInt8}, {"target_id", kInt8}, {"record", kBytea}, {"source_id", kInt8}});
  log.placement.shard_id = archive.placement.shard_id = shard_id;
  return plan_internal_statement(text, {log, archive});
}

std::string encode_fields(const Row& fields) {
  std::string bytes;
  encode_row(fields, bytes);
  return bytes;
}

// A row of the two descriptors and then pairs: a column index or a setting's name, and its text.
// A single last field stands for `has_retired_source`. It is NULL in release 0.6, which ignores its
// value, and otherwise a row of `manifest_id`, `transaction_timestamp` and `entries`.
std::string encode_record(const RewriteRecord& record) {
  Row fields{Value::from_string(encode_relation_descriptor(record.source)),
             Value::from_string(encode_relation_descriptor(record.target))};
  for (const auto& [index, text] : record.new_values)
    fields.insert(fields.end(), {Value::from_integer(index), Value::from_string(text)});
  for (const auto& [name, text] : record.settings)
    fields.insert(fields.end(), {Value::from_string(name), Value::from_string(text)});
  if (record.has_retired_source) {
    Row extension{Value::from_integer(static_cast<int64_t>(record.manifest_id)),
                  record.transaction_timestamp ? Value::from_integer(*record.transaction_timestamp)
                                               : Value()};
    for (const auto& [oid, entry] : record.entries)
      extension.push_back(Value::from_string(encode_relation_descriptor(*entry)));
    fields.push_back(Value::from_string(encode_fields(extension)));
  }
  return encode_fields(fields);
}

RewriteRecord decode_record(std::string_view bytes) {
  const Row fields = decode_row(bytes);
  RewriteRecord record{decode_relation_descriptor(fields[0].get_string()),
                       decode_relation_descriptor(fields[1].get_string()),
                       {},
                       {}};
  record.has_retired_source = fields.size() % 2 == 1;
  for (size_t index = 2; index + 1 < fields.size(); index += 2) {
    const std::string_view text = fields[index + 1].get_string();
    if (fields[index].get_kind() == ValueKind::kInteger) {
      record.new_values[fields[index].get_integer()] = text;
    } else {
      record.settings[std::string(fields[index].get_string())] = text;
    }
  }
  if (!record.has_retired_source || fields.back().is_null()) return record;
  const Row extension = decode_row(fields.back().get_string());
  record.manifest_id = extension[0].get_integer();
  if (!extension[1].is_null()) record.transaction_timestamp = extension[1].get_integer();
  for (const Value& field : std::span(extension).subspan(2)) {
    const auto entry =
        std::make_shared<RelationDescriptor>(decode_relation_descriptor(field.get_string()));
    record.entries[entry->oid] = entry;
  }
  return record;
}

Task<> insert_record(SessionContext& session, const RewriteRecord& record,
                     std::set<ShardId> shard_ids) {
  Row parameters = make_record_key(record);
  parameters.push_back(Value::from_string(encode_record(record)));
  for (const ShardId shard_id : shard_ids) {
    co_await session.transaction.run_plan(
        plan_on_shard("INSERT INTO rewrites VALUES ($1, $2, $3) ON CONFLICT DO NOTHING", shard_id),
        parameters, IsolationLevel::kReadCommitted);
  }
}

Task<> insert_archived_record(SessionContext& session, const RewriteRecord& record,
                              ShardId shard_id) {
  Row parameters = make_record_key(record);
  parameters.push_back(Value::from_string(encode_record(record)));
  parameters.push_back(Value::from_integer(static_cast<int64_t>(record.source.id)));
  co_await session.transaction.run_plan(
      plan_on_shard("INSERT INTO archive VALUES ($1, $2, $3, $4) ON CONFLICT DO NOTHING", shard_id),
      std::move(parameters), IsolationLevel::kReadCommitted);
}

// Only the catalog's shard and its own have the rewrites of a table on one shard. If both lose
// them, nothing would link the catalog's definition to a later redistribution of `table`. So its
// shards get those records too.
Task<> share_preceding_records(SessionContext& session, RelationDescriptor table) {
  const auto plan = plan_on_shard(
      "SELECT record FROM rewrites WHERE table_oid = $1 AND target_id = $2 UNION ALL "
      "SELECT record FROM archive WHERE table_oid = $1 AND target_id = $2",
      /*shard_id=*/0);
  while (table.origin.is_rewrite && !table.is_hash_distributed()) {
    Row key{Value::from_integer(table.oid), Value::from_integer(static_cast<int64_t>(table.id))};
    const std::optional<Row> row =
        co_await session.transaction.run_plan(plan, std::move(key), IsolationLevel::kReadCommitted);
    if (!row) co_return;
    RewriteRecord record = decode_record(row->front().get_string());
    if (record.changes_shards() || !record.has_retired_source) co_return;
    const std::set<ShardId> own_shard_ids = list_rewrite_shards(session.loop, record);
    for (const ShardId shard_id : list_first_shards(session.loop)) {
      if (!own_shard_ids.contains(shard_id))
        co_await insert_archived_record(session, record, shard_id);
    }
    table = std::move(record.source);
  }
}

Task<> delete_record(SessionContext& session, std::string_view table_name,
                     const RewriteRecord& record, ShardId shard_id) {
  const auto plan = plan_on_shard(
      fmt::format("DELETE FROM {} WHERE table_oid = $1 AND target_id = $2", table_name), shard_id);
  co_await session.transaction.run_plan(plan, make_record_key(record));
}

// Adds the shard's records to `records`, by their target's id. `table_oid` 0 selects all tables,
// without the archive.
Task<> read_records(SessionTransaction& transaction, ShardId shard_id, uint32_t table_oid,
                    std::map<int64_t, RewriteRecord>& records) {
  std::string text = "SELECT target_id, record FROM rewrites";
  if (table_oid != 0) {
    text += fmt::format(
        " WHERE table_oid = {0} UNION ALL SELECT target_id, record FROM archive WHERE table_oid = "
        "{0}",
        table_oid);
  }
  const auto plan = plan_on_shard(text, shard_id);
  for (const Row& row : co_await transaction.read_rows_separately(plan, {})) {
    if (!records.contains(row[0].get_integer()))
      records.emplace(row[0].get_integer(), decode_record(row[1].get_string()));
  }
}

// Adds the sources of the shard's archived rewrites to `source_ids`, by their target's id.
Task<> read_archived_sources(SessionTransaction& transaction, ShardId shard_id,
                             std::map<int64_t, RelationId>& source_ids) {
  const auto plan = plan_on_shard("SELECT target_id, source_id FROM archive", shard_id);
  for (const Row& row : co_await transaction.read_rows_separately(plan, {}))
    source_ids[row[0].get_integer()] = row[1].get_integer();
}

// The repair of that release could create the dropped source again, and kept the record.
Task<bool> was_undone_by_release_0_5(LoopContext& loop, const RewriteRecord& record,
                                     ShardId shard_id) {
  if (record.has_retired_source || shard_id == 0) co_return false;
  co_return co_await has_relation_version(loop, {record.source.id, kAnyRelationVersion},
                                          {&shard_id, 1});
}

// Whether one of `shard_ids` responds that it has never continued without abandoned replicas.
Task<bool> has_intact_shard(LoopContext& loop, std::span<const ShardId> shard_ids) {
  constexpr Duration kRequestTimeout = 1s;
  proto::IdAssignmentRequest request;
  // Every loss includes the first block.
  request.set_unique_id(uint64_t{1} << kIdBlockBitCount);
  for (const ShardId shard_id : shard_ids) {
    request.set_shard_id(shard_id);
    const auto result = co_await loop.cluster_view.get_primary_peer(shard_id)
                            .call_method<proto::IdAssignmentResponse>(request, kRequestTimeout);
    if (result.status == RpcStatus::kOk && !result.response.is_lost()) co_return true;
  }
  co_return false;
}

std::vector<RewriteRecord> list_values(std::map<int64_t, RewriteRecord> records) {
  std::vector<RewriteRecord> values;
  values.reserve(records.size());
  for (auto& [target_id, record] : records) values.push_back(std::move(record));
  return values;
}

}  // namespace

bool RewriteRecord::changes_shards() const {
  const uint32_t index = source.placement.distribution_column;
  return is_transfer() || source.placement != target.placement ||
         (source.is_hash_distributed() &&
          (new_values.contains(index) || source.columns[index].type != target.columns[index].type));
}

std::set<ShardId> list_record_shards(const LoopContext& loop, const RelationDescriptor& table) {
  std::vector<ShardId> table_shard_ids =
      list_relation_shards(table, loop.cluster_view.get_shard_count());
  table_shard_ids.resize(std::min(table_shard_ids.size(), kMaxRecordShardCount));
  std::set<ShardId> shard_ids(table_shard_ids.begin(), table_shard_ids.end());
  shard_ids.insert(0);
  return shard_ids;
}

bool needs_rewrite_record(const SessionContext& session, const RelationDescriptor& source) {
  return source.persistence != RelationPersistence::kTemporary &&
         (!session.catalog.has_created_relation(source.id) || source.origin.is_rewrite);
}

Task<> retire_rewritten_relation(SessionContext& session, RewriteRecord record, bool has_rows) {
  const RelationDescriptor& source = record.source;
  if (!needs_rewrite_record(session, source) ||
      (!has_rows && source.placement != record.target.placement)) {
    if (record.manifest_id != 0) {
      const RelationDescriptor manifest = describe_manifest(record);
      co_await drop_from_shards(session, manifest);
    }
    co_return co_await drop_from_shards(session, source);
  }
  co_await drop_from_shards(session, source, kRetiredRelationVersion);
  for (const char* name : kRecordedSettings)
    record.settings[name] = session.settings.get_setting(name);
  if (record.source.columns != record.target.columns || !record.new_values.empty()) {
    const auto& custom_texts = session.settings.get_values().custom_texts;
    record.settings.insert(custom_texts.begin(), custom_texts.end());
  }
  record.transaction_timestamp = session.transaction.get_format_context().transaction_timestamp;
  co_await insert_record(session, record, list_rewrite_shards(session.loop, record));
  if (record.changes_shards()) co_await share_preceding_records(session, source);
}

Task<> add_transfer_record(SessionContext& session, const RewriteRecord& record) {
  return insert_record(session, record, list_rewrite_shards(session.loop, record));
}

Task<std::vector<RewriteRecord>> list_table_rewrites(SessionContext& session,
                                                     const RelationDescriptor& table) {
  std::set<ShardId> shard_ids = list_first_shards(session.loop);
  shard_ids.merge(list_record_shards(session.loop, table));
  std::map<int64_t, RewriteRecord> records;
  for (std::set<ShardId> read_ids; !shard_ids.empty();) {
    const ShardId shard_id = shard_ids.extract(shard_ids.begin()).value();
    if (!read_ids.insert(shard_id).second) continue;
    std::map<int64_t, RewriteRecord> shard_records;
    co_await read_records(session.transaction, shard_id, table.oid, shard_records);
    for (auto& [target_id, record] : shard_records) {
      if (co_await was_undone_by_release_0_5(session.loop, record, shard_id)) continue;
      // The next rewrite can be recorded only there.
      shard_ids.merge(list_record_shards(session.loop, record.target));
      records.try_emplace(target_id, std::move(record));
    }
  }
  co_return list_values(std::move(records));
}

Task<std::vector<RewriteRecord>> list_catalog_rewrites(SessionContext& session) {
  std::map<int64_t, RewriteRecord> records;
  co_await read_records(session.transaction, /*shard_id=*/0, /*table_oid=*/0, records);
  co_return list_values(std::move(records));
}

Task<std::set<RelationId>> list_lost_source_ids(LoopContext& loop,
                                                SessionTransaction& transaction) {
  const uint64_t abandonment_version = loop.cluster_view.get_map().abandonment_version;
  std::map<int64_t, RewriteRecord> records;
  std::vector<ShardId> shard_ids;
  std::ranges::copy(list_first_shards(loop), std::back_inserter(shard_ids));
  // A shard that has lost no commit has the record of every rewrite that changes shards.
  const auto unavailable_ids = std::ranges::partition(shard_ids, [&](ShardId shard_id) {
    return has_live_majority(loop.cluster_view.get_map(), shard_id);
  });
  if (!unavailable_ids.empty()) {
    const std::span<const ShardId> available_ids(shard_ids.begin(), unavailable_ids.begin());
    if (co_await has_intact_shard(loop, available_ids)) shard_ids.resize(available_ids.size());
  }
  // By the target's id. The archive is read second, so that a record which moves there is found.
  std::map<int64_t, RelationId> lost_ids;
  for (const ShardId shard_id : shard_ids) {
    if (shard_id == 0) continue;
    co_await read_records(transaction, shard_id, /*table_oid=*/0, records);
    co_await read_archived_sources(transaction, shard_id, lost_ids);
  }
  for (const auto& [target_id, record] : records) {
    // Otherwise the source is in use again, or is missing on some shards.
    if (record.has_retired_source) lost_ids[target_id] = record.source.id;
  }
  // This read is last, so it has each record that a concurrent rewrite has written.
  std::map<int64_t, RewriteRecord> catalog_records;
  co_await read_records(transaction, /*shard_id=*/0, /*table_oid=*/0, catalog_records);
  std::map<int64_t, RelationId> archived_ids;
  co_await read_archived_sources(transaction, /*shard_id=*/0, archived_ids);
  for (const auto& [target_id, source_id] : archived_ids) lost_ids.erase(target_id);
  auto& state = loop.recovery_state;
  std::set<RelationId> stored_ids;
  for (const auto& [target_id, record] : catalog_records) {
    lost_ids.erase(target_id);
    // One successful probe per abandonment is enough.
    const bool needs_probe = state.listed_abandonment_version != abandonment_version ||
                             state.lost_source_ids.contains(record.target.id);
    if (needs_probe && record.has_retired_source && record.changes_shards() &&
        record.target.is_hash_distributed())
      stored_ids.insert(record.target.id);
  }
  std::set<RelationId> source_ids;
  for (const auto& [target_id, source_id] : lost_ids) source_ids.insert(source_id);
  stored_ids.insert(source_ids.begin(), source_ids.end());
  state.lost_source_ids = std::move(stored_ids);
  state.listed_abandonment_version = abandonment_version;
  co_return source_ids;
}

Task<bool> is_awaiting_replay(LoopContext& loop, SessionTransaction& transaction,
                              const RelationDescriptor& table) {
  if ((co_await list_lost_source_ids(loop, transaction)).contains(table.id)) co_return true;
  auto& state = loop.recovery_state;
  if (!state.lost_source_ids.contains(table.id)) co_return false;
  const uint64_t abandonment_version = state.listed_abandonment_version;
  const std::vector<ShardId> shard_ids =
      list_relation_shards(table, loop.cluster_view.get_shard_count());
  try {
    if (!co_await has_relation_version(loop, {table.id, kAnyRelationVersion}, shard_ids))
      co_return true;
  } catch (const SqlError& error) {
    // Normally, the repair has the lock.
    if (error.sqlstate != SqlState::kLockNotAvailable) throw;
    co_return true;
  }
  if (state.listed_abandonment_version == abandonment_version)
    state.lost_source_ids.erase(table.id);
  co_return false;
}

Task<> add_rewrite_to_catalog(SessionContext& session, const RewriteRecord& record) {
  return insert_record(session, record, {0});
}

Task<bool> lock_rewrite(SessionContext& session, const RewriteRecord& record) {
  const auto plan = plan_on_shard(
      "SELECT FROM rewrites WHERE table_oid = $1 AND target_id = $2 FOR UPDATE", /*shard_id=*/0);
  co_return (co_await session.transaction.run_plan(plan, make_record_key(record))).has_value();
}

Task<> archive_rewrite(SessionContext& session, const RewriteRecord& record) {
  for (const ShardId shard_id : list_rewrite_shards(session.loop, record)) {
    co_await delete_record(session, "rewrites", record, shard_id);
    co_await insert_archived_record(session, record, shard_id);
  }
}

Task<> delete_rewrite(SessionContext& session, const RewriteRecord& record) {
  for (const ShardId shard_id : list_rewrite_shards(session.loop, record))
    co_await delete_record(session, "rewrites", record, shard_id);
  for (const ShardId shard_id : list_archive_shards(session.loop, record))
    co_await delete_record(session, "archive", record, shard_id);
}

Task<std::set<uint32_t>> list_archived_table_oids(SessionContext& session) {
  const auto plan = plan_on_shard("SELECT table_oid FROM archive", /*shard_id=*/0);
  std::set<uint32_t> oids;
  for (const Row& row : co_await session.transaction.read_rows_separately(plan, {}))
    oids.insert(row[0].get_integer());
  co_return oids;
}

Task<> delete_archived_rewrites(SessionContext& session, uint32_t table_oid) {
  const auto plan =
      plan_on_shard("SELECT record FROM archive WHERE table_oid = $1", /*shard_id=*/0);
  Row parameters{Value::from_integer(table_oid)};
  for (const Row& row :
       co_await session.transaction.read_rows_separately(plan, std::move(parameters))) {
    const RewriteRecord record = decode_record(row[0].get_string());
    for (const ShardId shard_id : list_archive_shards(session.loop, record))
      co_await delete_record(session, "archive", record, shard_id);
  }
}

}  // namespace tessera
