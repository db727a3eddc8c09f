#include "coordinator/expiry/expiry_pass.h"

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <map>

#include "catalog/row_expiry.h"
#include "common/metrics.h"
#include "coordinator/session/sql_session.h"
#include "coordinator/state/session_computation.h"
#include "coordinator/state/session_identity.h"
#include "metadata/wall_clocks.h"
#include "pgwire/null_client.h"
#include "sql/functions/quoting.h"
#include "sql/parser/parser.h"
#include "sql/planner/planner.h"

namespace tessera {
namespace {

constexpr size_t kBatchRowCount = 500;
// Limits the keys that the coordinator spools.
constexpr size_t kMaxPassRowCount = 5'000'000;

// The texts of a row's key columns, none of which is NULL.
using RowKey = std::vector<std::string>;

class KeyCollector final : public NullClient {
 public:
  void send_data_row(std::span<const WireValue> values) override {
    RowKey& key = rows.emplace_back();
    for (const WireValue& value : values) key.emplace_back(value.value_or(""));
  }

  std::vector<RowKey> rows;
};

class ExpiryPass {
 public:
  ExpiryPass(LoopContext& loop, DescriptorPtr table)
      : loop_(loop),
        table_(std::move(table)),
        table_name_(quote_identifier(table_->schema) + '.' + quote_identifier(table_->name)) {
    std::vector<std::string> names;
    for (const uint32_t index : table_->primary_key)
      names.push_back(quote_identifier(table_->columns[index].name));
    key_columns_ = names.empty() ? "ctid" : absl::StrJoin(names, ", ");
  }

  Task<Duration> run_pass(const IdBlockClient& id_blocks) {
    co_await open_session(id_blocks);
    const std::vector<RowKey> lock_result =
        co_await run_query(fmt::format("SELECT WHERE pg_catalog.pg_try_advisory_lock({}, {})",
                                       kExpiryLockKey, static_cast<int32_t>(table_->oid)));
    if (lock_result.empty()) co_return Duration::zero();
    const TimePoint start_time = loop_.event_loop.get_time();
    co_await prepare_condition();
    co_await begin_transaction("ACCESS SHARE");
    co_await run_query(fmt::format(
        "DECLARE expired CURSOR WITH HOLD FOR SELECT {} FROM {} WHERE {} LIMIT {}; COMMIT",
        key_columns_, table_name_, search_condition_, kMaxPassRowCount));
    repeated_time_ = loop_.event_loop.get_time() - start_time;
    while (true) {
      const std::vector<RowKey> keys =
          co_await run_query(fmt::format("FETCH {} FROM expired", kBatchRowCount));
      if (keys.empty()) break;
      co_await delete_batch(keys);
    }
    if (failed_row_count_ > 0) {
      spdlog::warn("could not delete {} expired rows of table {}: {}", failed_row_count_,
                   table_name_, last_error_message_);
    }
    co_return repeated_time_;
  }

 private:
  struct Login {
    std::string database_name;
    std::string role_name;

    bool operator==(const Login&) const = default;
  };

  Task<Login> load_login() {
    NullClient client;
    SessionContext context(loop_, {}, client);
    const CatalogKey key{.oid = table_->database_oid};
    const DescriptorPtr database =
        co_await context.catalog.find_entry(key, SessionCatalog::Source::kCatalog);
    if (!database) throw make_changed_table_error();
    const RoleIdentity owner = co_await load_owner_identity(context, *table_);
    co_return Login{database->name, owner.name};
  }

  Task<> open_session(const IdBlockClient& id_blocks) {
    const Login login = co_await load_login();
    // The lock timeout keeps a cascade from holding a batch's locks while it waits.
    const SessionStartup startup{.parameters = {{"user", login.role_name},
                                                {"application_name", "row expiry"},
                                                {"default_transaction_isolation", "read committed"},
                                                {"default_transaction_read_only", "off"},
                                                {"extra_float_digits", "1"},
                                                {"lock_timeout", "100ms"},
                                                {"statement_timeout", "0"},
                                                {"TimeZone", "UTC"}},
                                 .is_background = true};
    session_ = create_sql_session(loop_, id_blocks, startup, client_);
    co_await session_->select_database(login.database_name);
    // A name can have passed to another database or role meanwhile.
    if (co_await load_login() != login) throw make_changed_table_error();
  }

  // A deletion cannot be undone, so no single clock decides it.
  Task<> prepare_condition() {
    const std::optional<uint64_t> wall_time =
        co_await fetch_majority_wall_time(loop_.rpc_node, loop_.cluster_view);
    if (!wall_time)
      throw SqlError(SqlState::kSerializationFailure, "no other node has reported its wall time");
    // No plan with a timestamptz literal is cached.
    const std::string time = fmt::format("pg_catalog.to_timestamp({})", Duration(*wall_time) / 1s);
    const RowExpiry expiry = parse_row_expiry(*table_).value();
    const std::string column = quote_identifier(table_->columns[expiry.column_index].name);
    condition_ = fmt::format("CASE WHEN {0} <= {2} THEN {0} + interval {1} <= {2} END", column,
                             quote_literal(expiry.age), time);
    search_condition_ = fmt::format("{} <= {} - interval {} AND {}", column, time,
                                    quote_literal(expiry.age), condition_);
  }

  Task<std::vector<RowKey>> run_query(std::string text) {
    client_.rows.clear();
    co_await session_->execute_query(text);
    co_return std::move(client_.rows);
  }

  [[nodiscard]] SqlError make_changed_table_error() const {
    return {SqlState::kStalePlan, "the definition of table {} has changed", table_name_};
  }

  // The lock on the name precedes the check, so no statement reads another relation of that name,
  // and no row is deleted under an outdated definition.
  Task<> begin_transaction(std::string_view lock_mode) {
    co_await run_query(fmt::format("BEGIN; LOCK TABLE {} IN {} MODE", table_name_, lock_mode));
    const DescriptorPtr current = decode_catalog_row(co_await read_current_entry());
    if (!current || *current != *table_) throw make_changed_table_error();
  }

  // Selects the expired ones of `keys`, whose texts are its parameters, so that plans are reused.
  [[nodiscard]] std::string format_batch_condition(std::span<const RowKey> keys) const {
    size_t parameter_count = 0;
    const auto append_parameter = [&](std::string* text, const std::string& /*value*/) {
      *text += fmt::format("${}", ++parameter_count);
    };
    const auto append_key = [&](std::string* text, const RowKey& key) {
      *text += fmt::format("({})", absl::StrJoin(key, ", ", append_parameter));
    };
    return fmt::format("({}) IN ({}) AND {}", key_columns_, absl::StrJoin(keys, ", ", append_key),
                       condition_);
  }

  // As a statement of the owner, it would need the privilege and the policies of UPDATE.
  Task<std::shared_ptr<const StatementPlan>> plan_row_locks(std::span<const RowKey> keys) {
    std::shared_ptr<const StatementPlan>& plan = lock_plans_[keys.size()];
    if (plan) co_return plan;
    const std::string text = fmt::format("SELECT {} FROM {} WHERE {} FOR UPDATE SKIP LOCKED",
                                         key_columns_, table_name_, format_batch_condition(keys));
    const auto make_plan = [&](BindingContext binding) {
      binding.row_security = nullptr;
      plan = plan_statement(parse_statements(text).front(), binding).plan;
    };
    co_await run_unauthorized_binding(get_session_context(*session_), make_plan, {&table_, 1});
    co_return plan;
  }

  // Returns those of `keys` that no other transaction has locked.
  Task<std::vector<RowKey>> lock_rows(std::span<const RowKey> keys) {
    SessionTransaction& transaction = get_session_context(*session_).transaction;
    const SessionTransaction::StatementScope scope(transaction);
    const std::shared_ptr<const StatementPlan> plan = co_await plan_row_locks(keys);
    const FormatContext format = transaction.get_format_context();
    Row parameters;
    for (const RowKey& key : keys) {
      for (const std::string& text : key)
        parameters.push_back(
            parse_text_value(text, plan->parameter_types[parameters.size()], format));
    }
    const auto execution = transaction.start_plan(plan, std::move(parameters));
    std::vector<RowKey> locked_keys;
    for (const Row& row : co_await read_all_rows(*execution)) {
      RowKey& key = locked_keys.emplace_back();
      for (const Value& value : row)
        key.push_back(format_value(value, plan->result_columns[key.size()].type.id, format));
    }
    co_return locked_keys;
  }

  Task<> delete_rows(std::span<const RowKey> keys) {
    const std::vector<RowKey> locked_keys = co_await lock_rows(keys);
    client_.rows.clear();
    if (!locked_keys.empty()) {
      const std::string text = fmt::format("DELETE FROM {} WHERE {} RETURNING 1", table_name_,
                                           format_batch_condition(locked_keys));
      std::vector<WireValue> values;
      for (const RowKey& key : locked_keys) values.insert(values.end(), key.begin(), key.end());
      const BindRequest request{"", "", {}, values, {}};
      co_await session_->parse_statement("", text, {});
      co_await session_->bind_large_portal(request);
      co_await session_->execute_portal("", /*max_row_count=*/0, /*is_followed_by_sync=*/false);
      session_->close_portal("");
    }
    const size_t row_count = client_.rows.size();
    co_await run_query("COMMIT");
    static auto& counter = get_counter("expired_rows_total", "Rows that row expiry has deleted");
    counter.Increment(static_cast<double>(row_count));
  }

  Task<std::optional<Row>> read_current_entry() {
    NullClient client;
    SessionContext context(loop_, {}, client);
    co_return co_await context.transaction.run_plan_separately(
        loop_.catalog_plans.select_object, make_key_parameters(get_oid_key(*table_)));
  }

  // Halves a batch that fails, so that one row cannot keep the others. It sleeps half of the time.
  Task<> delete_batch(std::span<const RowKey> keys) {
    const TimePoint start_time = loop_.event_loop.get_time();
    co_await begin_transaction("SHARE UPDATE EXCLUSIVE");
    bool has_failed = false;
    try {
      co_await delete_rows(keys);
    } catch (const SqlError& error) {
      has_failed = true;
      last_error_message_ = error.message;
      session_->fail_transaction();
    }
    if (has_failed) co_await run_query("ROLLBACK");
    const Duration duration = loop_.event_loop.get_time() - start_time;
    co_await loop_.event_loop.sleep_for(duration);
    if (!has_failed) co_return;
    repeated_time_ += duration;
    if (keys.size() == 1) {
      ++failed_row_count_;
      co_return;
    }
    co_await delete_batch(keys.first(keys.size() / 2));
    co_await delete_batch(keys.subspan(keys.size() / 2));
  }

  LoopContext& loop_;
  const DescriptorPtr table_;
  const std::string table_name_;
  std::string condition_;
  // Adds a comparison that an index can serve. With months and days, that can hold days too early.
  std::string search_condition_;
  std::string key_columns_;
  // By the number of keys.
  std::map<size_t, std::shared_ptr<const StatementPlan>> lock_plans_;
  KeyCollector client_;
  std::unique_ptr<Session> session_;
  Duration repeated_time_{};
  size_t failed_row_count_ = 0;
  std::string last_error_message_;
};

}  // namespace

Task<Duration> delete_expired_rows(LoopContext& loop, const IdBlockClient& id_blocks,
                                   DescriptorPtr table) {
  ExpiryPass pass(loop, std::move(table));
  co_return co_await pass.run_pass(id_blocks);
}

}  // namespace tessera
