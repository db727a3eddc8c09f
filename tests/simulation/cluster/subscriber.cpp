#include "simulation/cluster/subscriber.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/ranges.h>

#include "coordinator/logical/lsn.h"
#include "pgwire/message_reader.h"
#include "pgwire/null_client.h"
#include "types/byte_order.h"

namespace tessera {

class Subscriber::Connection final : private NullClient {
 public:
  Connection(Subscriber& subscriber, SimulatedCluster::CoordinatorNode& node)
      : subscriber_(subscriber), node_(node), rows_(subscriber.rows) {}

  Task<> run_commands(std::vector<std::string> commands) {
    const auto process_id =
        static_cast<int32_t>(1 + node_.process.get_loop(0).generate_random() % INT32_MAX);
    const auto session =
        node_.role->create_session(0, {process_id, {{"replication", "database"}}}, *this);
    co_await session->select_database("tessera");
    for (const std::string& command : commands) {
      session->enter_idle_state();
      co_await session->execute_query(command);
    }
  }

 private:
  static std::vector<std::string> read_tuple(MessageReader& reader) {
    std::vector<std::string> row(reader.read_integer<uint16_t>());
    for (std::string& value : row) {
      if (reader.read_integer<char>() == 't')
        value = reader.read_bytes(reader.read_integer<uint32_t>());
    }
    return row;
  }

  void send_data_row(std::span<const WireValue> values) override {
    if (!std::exchange(has_slot_row_, true)) return;
    std::vector<std::string> row;
    for (const WireValue& value : values) row.emplace_back(value.value_or(""));
    subscriber_.rows.insert(row);
  }

  void send_copy_data(std::string_view data) override {
    if (is_closing_) return;
    MessageReader reader(data);
    const bool is_keepalive = reader.read_integer<char>() == 'k';
    const auto lsn = reader.read_integer<Lsn>();
    if (lsn + (subscriber_.confirms_next_lsn ? 1 : 0) < subscriber_.confirmed_lsn_)
      subscriber_.violations.push_back(
          fmt::format("LSN {} follows {}", lsn, subscriber_.confirmed_lsn_));
    received_lsn_ = lsn;
    has_reply_ |= is_keepalive;
    if (is_keepalive && subscriber_.ignores_keepalives) return;
    if (is_keepalive) return confirm_lsn(lsn);
    reader.read_bytes(16);
    const char type = reader.read_integer<char>();
    if (type == 'T') rows_.clear();
    if (type == 'I' || type == 'U' || type == 'D') apply_change(type, reader);
    if (type != 'C') return;
    subscriber_.rows = rows_;
    ++subscriber_.transaction_count;
    subscriber_.commit_timestamps.push_back(convert_lsn_to_position(lsn) - 1);
    subscriber_.check_rows();
    is_closing_ = subscriber_.confirms_next_lsn;
    confirm_lsn(lsn);
  }

  void apply_change(char type, MessageReader& reader) {
    reader.read_integer<uint32_t>();
    if (type != 'I') {
      reader.read_bytes(1);
      const std::vector<std::string> old_row = read_tuple(reader);
      if (!rows_.extract(old_row))
        subscriber_.violations.push_back(fmt::format("the copy lacks the old row {}", old_row));
    }
    if (type == 'D') return;
    reader.read_bytes(1);
    rows_.insert(read_tuple(reader));
  }

  void confirm_lsn(Lsn lsn) {
    subscriber_.confirmed_lsn_ = lsn + (subscriber_.confirms_next_lsn ? 1 : 0);
    has_reply_ = true;
  }
  [[nodiscard]] bool has_input() const override { return has_reply_ || is_closing_; }
  Task<std::optional<std::string_view>> read_copy_data() override {
    if (!std::exchange(has_reply_, false)) co_return std::nullopt;
    reply_ = "r";
    append_big_endian(received_lsn_, 8, reply_);
    for (int count = 0; count < 2; ++count)
      append_big_endian(subscriber_.confirmed_lsn_, 8, reply_);
    co_return reply_.append(9, '\0');
  }
  Task<> flush_output() override {
    while (subscriber_.is_paused) co_await node_.process.get_loop(0).sleep_for(10ms);
  }

  Subscriber& subscriber_;
  SimulatedCluster::CoordinatorNode& node_;
  // Includes the changes of an unfinished transaction.
  Rows rows_;
  std::string reply_;
  Lsn received_lsn_ = 0;
  bool has_reply_ = false;
  bool has_slot_row_ = false;
  bool is_closing_ = false;
};

Task<> Subscriber::start_subscription(SqlClient& client) {
  co_await client.execute_with_retries(fmt::format(
      "ALTER TABLE {0} REPLICA IDENTITY FULL; CREATE PUBLICATION {0} FOR TABLE {0}", table_name_));
  Connection connection(*this, cluster_.coordinators[0]);
  std::vector<std::string> commands{
      "BEGIN ISOLATION LEVEL REPEATABLE READ",
      fmt::format("CREATE_REPLICATION_SLOT {} LOGICAL pgoutput USE_SNAPSHOT", table_name_),
      "SELECT * FROM " + table_name_};
  if (!max_slot_lag.empty())
    commands.insert(commands.begin(), fmt::format("SET tessera.max_slot_lag = '{}'", max_slot_lag));
  co_await connection.run_commands(std::move(commands));
  schedule_connection();
}

void Subscriber::schedule_connection() {
  cluster_.simulator.schedule_event(100ms, [this] {
    auto& node =
        cluster_.coordinators[cluster_.simulator.generate_random() % cluster_.coordinators.size()];
    if (!is_connected_ && node.process.is_running())
      node.process.get_loop(0).spawn_task(stream_changes(node));
    schedule_connection();
  });
}

Task<> Subscriber::stream_changes(SimulatedCluster::CoordinatorNode& node) {
  if (std::exchange(is_connected_, true)) co_return;
  const absl::Cleanup record_exit = [this] { is_connected_ = false; };
  Connection connection(*this, node);
  std::vector<std::string> commands{fmt::format(
      "START_REPLICATION SLOT {0} LOGICAL {1} (proto_version '1', publication_names '{0}')",
      table_name_, format_lsn(confirmed_lsn_))};
  try {
    co_await connection.run_commands(std::move(commands));
  } catch (const SqlError& error) {
    using enum SqlState;
    const std::set<SqlState> transient_errors{kSerializationFailure, kCannotConnectNow,
                                              kTransactionResolutionUnknown, kObjectInUse};
    if (!transient_errors.contains(error.sqlstate))
      violations.push_back("the stream failed: " + error.message);
  }
}

Task<bool> Subscriber::wait_for_table(SqlClient& client) {
  const TextRows table_rows = co_await client.execute_with_retries("SELECT * FROM " + table_name_);
  const Rows expected_rows(table_rows.begin(), table_rows.end());
  for (int count = 0; count < 100 && rows != expected_rows; ++count)
    co_await client.get_loop().sleep_for(100ms);
  co_return rows == expected_rows;
}

}  // namespace tessera
