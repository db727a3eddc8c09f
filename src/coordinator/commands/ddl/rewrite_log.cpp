#include "coordinator/commands/ddl/rewrite_log.h"

#include <algorithm>
#include <array>
#include <memory>
#include <set>

#include "coordinator/schema/catalog/catalog_plans.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

constexpr RelationId kRewriteLogId = 41;
constexpr size_t kMaxRecordShardCount = 16;
constexpr std::array kRecordedSettings = {"search_path",   "TimeZone",     "DateStyle",
                                          "IntervalStyle", "bytea_output", "extra_float_digits"};

// The rewrite commits on all of these anyway.
std::set<ShardId> list_record_shards(const SessionContext& session,
                                     const RelationDescriptor& table) {
  std::vector<ShardId> table_shard_ids =
      list_relation_shards(table, session.loop.cluster_view.get_shard_count());
  table_shard_ids.resize(std::min(table_shard_ids.size(), kMaxRecordShardCount));
  std::set<ShardId> shard_ids(table_shard_ids.begin(), table_shard_ids.end());
  shard_ids.insert(0);
  return shard_ids;
}

std::shared_ptr<const StatementPlan> plan_on_shard(std::string_view text, ShardId shard_id) {
  using enum TypeId;
  RelationDescriptor log =
      make_catalog_table(kRewriteLogId, "rewrites", 2,
                         {{"table_oid", kInt8}, {"target_id", kInt8}, {"record", kBytea}});
  log.placement.shard_id = shard_id;
  return plan_internal_statement(text, {log});
}

// A row of the two descriptors and then pairs: a column index or a setting's name, and its text.
std::string encode_record(const SessionContext& session, const RelationDescriptor& source,
                          const RelationDescriptor& target, const ColumnValues& new_values) {
  Row fields{Value::from_string(encode_relation_descriptor(source)),
             Value::from_string(encode_relation_descriptor(target))};
  for (const auto& [index, text] : new_values)
    fields.insert(fields.end(), {Value::from_integer(index), Value::from_string(text)});
  for (const char* name : kRecordedSettings) {
    fields.insert(fields.end(), {Value::from_string(name),
                                 Value::from_string(session.settings.get_setting(name))});
  }
  std::string bytes;
  encode_row(fields, bytes);
  return bytes;
}

RewriteRecord decode_record(std::string_view bytes) {
  const Row fields = decode_row(bytes);
  RewriteRecord record{decode_relation_descriptor(fields[0].get_string()),
                       decode_relation_descriptor(fields[1].get_string()),
                       {},
                       {}};
  for (size_t index = 2; index + 1 < fields.size(); index += 2) {
    const std::string_view text = fields[index + 1].get_string();
    if (fields[index].get_kind() == ValueKind::kInteger) {
      record.new_values[fields[index].get_integer()] = text;
    } else {
      record.settings[std::string(fields[index].get_string())] = text;
    }
  }
  return record;
}

}  // namespace

Task<> record_rewrite(SessionContext& session, const RelationDescriptor& source,
                      const RelationDescriptor& target, const ColumnValues& new_values) {
  if (source.placement != target.placement ||
      (source.is_hash_distributed() && new_values.contains(source.placement.distribution_column)) ||
      source.persistence == RelationPersistence::kTemporary ||
      (session.catalog.has_created_relation(source.id) && !source.origin.is_rewrite)) {
    co_return;
  }
  const Row parameters{Value::from_integer(source.oid),
                       Value::from_integer(static_cast<int64_t>(target.id)),
                       Value::from_string(encode_record(session, source, target, new_values))};
  for (const ShardId shard_id : list_record_shards(session, source)) {
    co_await session.transaction.run_plan(
        plan_on_shard("INSERT INTO rewrites VALUES ($1, $2, $3)", shard_id), parameters,
        IsolationLevel::kReadCommitted);
  }
}

Task<std::vector<RewriteRecord>> list_rewrites(SessionContext& session,
                                               const RelationDescriptor& table) {
  std::vector<RewriteRecord> records;
  std::set<int64_t> target_ids;
  const Row parameters{Value::from_integer(table.oid)};
  for (const ShardId shard_id : list_record_shards(session, table)) {
    const auto plan =
        plan_on_shard("SELECT target_id, record FROM rewrites WHERE table_oid = $1", shard_id);
    for (const Row& row : co_await session.transaction.read_rows_separately(plan, parameters)) {
      if (target_ids.insert(row[0].get_integer()).second)
        records.push_back(decode_record(row[1].get_string()));
    }
  }
  co_return records;
}

}  // namespace tessera
