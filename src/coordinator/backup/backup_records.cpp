#include "coordinator/backup/backup_records.h"

namespace tessera {
namespace {

struct RecordPlans {
  // `text` has the placeholder {} for the condition that selects the record named $1.
  static std::shared_ptr<const StatementPlan> plan_text(std::string_view text) {
    return plan_internal_statement(
        fmt::format(fmt::runtime(text), "database_oid = -8 AND schema = '' AND name = $1"),
        {make_record_table()});
  }

  std::shared_ptr<const StatementPlan> select_record =
      plan_text("SELECT descriptor FROM tessera_catalog WHERE {}");
  std::shared_ptr<const StatementPlan> lock_record =
      plan_text("SELECT descriptor FROM tessera_catalog WHERE {} FOR UPDATE");
  std::shared_ptr<const StatementPlan> insert_record = plan_text(
      "INSERT INTO tessera_catalog VALUES (-8, '', $1, $2) ON CONFLICT DO NOTHING RETURNING name");
  std::shared_ptr<const StatementPlan> update_record =
      plan_text("UPDATE tessera_catalog SET descriptor = $2 WHERE {}");
  std::shared_ptr<const StatementPlan> delete_record =
      plan_text("DELETE FROM tessera_catalog WHERE {}");
};

const RecordPlans& get_record_plans() {
  thread_local const RecordPlans kPlans;
  return kPlans;
}

template <typename... Strings>
Task<std::optional<std::string>> run_record_plan(SessionContext& session,
                                                 std::shared_ptr<const StatementPlan> plan,
                                                 Strings... strings) {
  Row parameters{Value::from_string(strings)...};
  const std::optional<Row> row =
      co_await session.transaction.run_plan(std::move(plan), std::move(parameters));
  co_return row ? std::optional(std::string(row->front().get_string())) : std::nullopt;
}

}  // namespace

Task<std::optional<std::string>> read_backup_record(SessionContext& session, std::string name) {
  return run_record_plan(session, get_record_plans().select_record, std::move(name));
}

Task<std::optional<std::string>> lock_backup_record(SessionContext& session, std::string name) {
  return run_record_plan(session, get_record_plans().lock_record, std::move(name));
}

Task<bool> insert_backup_record(SessionContext& session, std::string name, std::string value) {
  co_return (co_await run_record_plan(session, get_record_plans().insert_record, name, value))
      .has_value();
}

Task<> update_backup_record(SessionContext& session, std::string name, std::string value) {
  co_await run_record_plan(session, get_record_plans().update_record, name, value);
}

Task<> delete_backup_record(SessionContext& session, std::string name) {
  co_await run_record_plan(session, get_record_plans().delete_record, name);
}

}  // namespace tessera
