#include "coordinator/commands/ddl/enum_label_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "coordinator/commands/ddl/background_transaction.h"
#include "coordinator/commands/ddl/rewrite_log.h"
#include "coordinator/commands/ddl/type_users.h"

namespace tessera {
namespace {

constexpr RelationId kEnumLabelLogId = 42;

// Without `shard_id`, the statement uses all shards, and must not compare `sort_position`.
std::shared_ptr<const StatementPlan> plan_label_statement(std::string_view text,
                                                          std::optional<ShardId> shard_id = {}) {
  using enum TypeId;
  RelationDescriptor log = make_catalog_table(
      kEnumLabelLogId, "labels", 3,
      {{"database_oid", kInt8}, {"oid", kInt8}, {"sort_position", kInt8}, {"name", kText}});
  log.placement = shard_id ? RelationPlacement{.shard_id = *shard_id}
                           : RelationPlacement{.kind = RelationPlacement::Kind::kHashDistributed,
                                               .distribution_column = 2};
  return plan_internal_statement(text, {log});
}

Row make_enum_key(const RelationDescriptor& entry) {
  return {Value::from_integer(entry.database_oid), Value::from_integer(entry.oid)};
}

Task<> read_enum_keys(SessionContext& session, std::vector<Row>& keys) {
  keys = co_await session.transaction.read_rows_separately(
      plan_label_statement("SELECT DISTINCT database_oid, oid FROM labels"), {});
}

Task<> restore_labels(SessionContext& session, Row key, bool are_tables_repaired) {
  const DescriptorPtr entry = co_await session.catalog.lock_entry(
      session.catalog.make_oid_key(static_cast<uint32_t>(key[1].get_integer())));
  if (!entry || !is_enum_type(entry->get_defined_type())) {
    // save_unconverted_rows can need them.
    if (!are_tables_repaired) co_return;
    // If the abandonment has lost the allocation of the OID, another enum can get it.
    co_await session.transaction.run_plan(
        plan_label_statement("DELETE FROM labels WHERE database_oid = $1 AND oid = $2"), key);
    co_return;
  }
  EnumDefinition definition = get_enum_definition(entry->get_defined_type());
  const size_t label_count = definition.labels.size();
  co_await add_recorded_labels(session, *entry, definition);
  if (definition.labels.size() == label_count) co_return;
  session.transaction.update_timestamps();
  co_await replace_type(session, entry, *entry, intern_enum_type(std::move(definition)));
}

}  // namespace

Task<> record_enum_label(SessionContext& session, const RelationDescriptor& entry, EnumLabel label,
                         std::span<const DescriptorPtr> tables) {
  std::set<ShardId> shard_ids;
  for (const DescriptorPtr& table : tables) {
    if (table->persistence != RelationPersistence::kTemporary)
      shard_ids.merge(list_record_shards(session.loop, *table));
  }
  // It has the record only together with the label.
  shard_ids.erase(0);
  Row parameters = make_enum_key(entry);
  parameters.insert(parameters.end(),
                    {Value::from_integer(label.position), Value::from_string(label.name)});
  for (const ShardId shard_id : shard_ids) {
    const auto plan = plan_label_statement(
        "INSERT INTO labels VALUES ($1, $2, $3, $4) "
        "ON CONFLICT (database_oid, oid, sort_position) DO UPDATE SET name = $4",
        shard_id);
    co_await session.transaction.run_plan(plan, parameters, IsolationLevel::kReadCommitted);
  }
}

Task<> add_recorded_labels(SessionContext& session, const RelationDescriptor& entry,
                           EnumDefinition& definition) {
  const auto plan = plan_label_statement(
      "SELECT DISTINCT sort_position, name FROM labels WHERE database_oid = $1 AND oid = $2 "
      "ORDER BY sort_position, name");
  std::vector<EnumLabel>& labels = definition.labels;
  for (const Row& row :
       co_await session.transaction.read_rows_separately(plan, make_enum_key(entry))) {
    EnumLabel label{std::string(row[1].get_string()), row[0].get_integer()};
    const auto next = std::ranges::lower_bound(labels, label.position, {}, &EnumLabel::position);
    if (next != labels.end() && next->position == label.position) continue;
    // The renaming of an older label, which had this name, can have been lost too.
    if (std::ranges::count(labels, label.name, &EnumLabel::name) > 0)
      label.name = fmt::format("restored_{}", label.position);
    spdlog::warn(R"(restoring the label "{}" of enum "{}", which an abandonment has lost)",
                 label.name, entry.name);
    labels.insert(next, std::move(label));
  }
}

Task<bool> try_restore_enum_labels(LoopContext& loop, bool are_tables_repaired) {
  std::vector<Row> keys;
  bool is_finished = !co_await try_in_new_session(
      loop, /*database_oid=*/0,
      [&](SessionContext& session) { return read_enum_keys(session, keys); });
  for (const Row& key : keys) {
    const std::unique_ptr<SqlError> error = co_await try_in_new_session(
        loop, static_cast<uint32_t>(key[0].get_integer()),
        [&](SessionContext& session) { return restore_labels(session, key, are_tables_repaired); });
    if (!error) continue;
    spdlog::warn("could not restore the labels of the enum with OID {}: {}", key[1].get_integer(),
                 error->message);
    is_finished &= !is_repeatable_failure(*error);
  }
  co_return is_finished;
}

}  // namespace tessera
