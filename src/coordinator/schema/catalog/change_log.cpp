#include "coordinator/schema/catalog/change_log.h"

#include "coordinator/commands/ddl/background_transaction.h"

namespace tessera {
namespace {

// The log's row starts with its end position, as a decimal number of this width.
constexpr size_t kPositionSize = 20;
// About 100 changes of one table each.
constexpr size_t kMaxLogSize = size_t{16} << 10;

std::string encode_position(Timestamp position) {
  return fmt::format("{:0{}}", position, kPositionSize);
}

Timestamp decode_position(std::string_view row) {
  return std::stoull(std::string(row.substr(0, kPositionSize)));
}

Task<> delete_pending_change(SessionContext& session, TransactionId id) {
  Row parameters{Value::from_string(std::to_string(id))};
  co_await session.transaction.run_plan_separately(session.loop.catalog_plans.delete_pending_change,
                                                   std::move(parameters));
}

}  // namespace

proto::CatalogKeys ChangeLog::list_keys_after(Timestamp position) const {
  proto::CatalogKeys keys;
  if (position >= end_position) return keys;
  // Concatenated messages parse as one that has the keys of all.
  const uint64_t size = end_position - position;
  if (size > bytes.size() || !keys.ParseFromString(bytes.substr(bytes.size() - size)))
    keys.set_has_all_keys(true);
  return keys;
}

Task<> append_to_change_log(const CatalogPlans& plans, SessionTransaction& transaction,
                            proto::CatalogChange& change, Timestamp min_position) {
  const std::string bytes = change.keys().SerializeAsString();
  const std::string first_row = encode_position(min_position + bytes.size()) +
                                (bytes.size() <= kMaxLogSize ? bytes : std::string());
  Row parameters{Value::from_string(bytes), Value::from_string(first_row),
                 Value::from_string(encode_position(min_position)),
                 Value::from_integer(kMaxLogSize),
                 Value::from_string(std::to_string(change.transaction_id()))};
  const std::vector<Row> rows =
      co_await transaction.read_rows_separately(plans.append_to_change_log, std::move(parameters));
  const auto log_row =
      std::ranges::find_if(rows, [](const Row& row) { return row[0].get_string().empty(); });
  change.set_end_position(decode_position((*log_row)[1].get_string()));
  change.set_start_position(change.end_position() - bytes.size());
}

Task<ChangeLog> read_change_log(const CatalogPlans& plans, SessionTransaction& transaction) {
  ChangeLog log;
  for (const Row& row : co_await transaction.read_rows_separately(plans.select_change_log, {})) {
    const std::string id(row[0].get_string());
    const std::string bytes(row[1].get_string());
    if (id.empty()) {
      log.end_position = decode_position(bytes);
      log.bytes = bytes.substr(kPositionSize);
      continue;
    }
    proto::CatalogChange& change = log.pending_changes.emplace_back();
    change.set_transaction_id(std::stoull(id));
    if (!change.mutable_keys()->ParseFromString(bytes))
      change.mutable_keys()->set_has_all_keys(true);
  }
  co_return log;
}

void start_pending_change_deletion(LoopContext& loop, TransactionId id) {
  loop.event_loop.spawn_task(run_in_background(
      loop, /*database_oid=*/0, "delete a pending catalog change",
      [id](SessionContext& session) { return delete_pending_change(session, id); }));
}

}  // namespace tessera
