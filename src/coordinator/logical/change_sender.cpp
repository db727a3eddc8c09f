#include "coordinator/logical/change_sender.h"

#include <spdlog/spdlog.h>

#include "catalog/publications.h"
#include "coordinator/logical/change_computation.h"
#include "coordinator/logical/pgoutput_writer.h"
#include "coordinator/logical/publication_ddl.h"
#include "coordinator/logical/slot_commands.h"
#include "coordinator/logical/table_change_stream.h"
#include "coordinator/state/membership_lease.h"
#include "pgwire/message_reader.h"

namespace tessera {
namespace {

constexpr Duration kKeepaliveInterval = 100ms;
constexpr Duration kSlotSaveInterval = 1s;
// PostgreSQL's default wal_sender_timeout.
constexpr Duration kReplyTimeout = 60s;
// A stream ends after this time on a coordinator that is cut off, so that its client reconnects.
constexpr Duration kIsolationTimeout = 20s;
// A client that confirms only commits gets an empty transaction after this time without one. It is
// half of the lag that invalidates a slot on a low disk.
constexpr Duration kEmptyTransactionInterval = 15s;
// The keepalives ask for the confirmation of that transaction for this long.
constexpr Duration kConfirmationRequestDuration = 2s;

struct PgoutputOptions {
  std::vector<std::string> publication_names;
  WireFormat format = WireFormat::kText;
};

// With "streaming", a server may send a transaction before its commit, but need not. No statement
// produces what "messages" and "two_phase" ask for.
PgoutputOptions parse_pgoutput_options(const ReplicationCommand& command) {
  PgoutputOptions options;
  for (const auto& [name, value] : command.options) {
    if (name == "proto_version") {
      if (value != "1" && value != "2" && value != "3")
        throw SqlError(SqlState::kFeatureNotSupported,
                       R"(proto_version "{}" is not supported; use 1, 2 or 3)", value);
    } else if (name == "publication_names") {
      options.publication_names = parse_identifier_list(value);
    } else if (name != "binary" && name != "streaming" && name != "messages" &&
               name != "two_phase") {
      throw SqlError(SqlState::kInvalidParameterValue, "unrecognized pgoutput option: {}", name);
    } else if (parse_boolean_option(name, value) && name == "binary") {
      options.format = WireFormat::kBinary;
    }
  }
  for (const char* name : {"proto_version", "publication_names"}) {
    if (!command.options.contains(name))
      throw SqlError(SqlState::kInvalidParameterValue, "{} parameter missing", name);
  }
  return options;
}

class ChangeSender final : public TableChangeConsumer {
 public:
  // The session has acquired `slot`.
  ChangeSender(SessionContext& session, ReplicationSlot& slot, Timestamp start_position,
               WireFormat format, std::vector<RequestedPublication> publications, RoleRights rights)
      : session_(session),
        rights_(std::move(rights)),
        slot_(slot),
        publications_(std::move(publications)),
        lsn_mapper_(slot.legacy_lsn_limit.value_or(0),
                    std::max(start_position, slot.get_position())),
        writer_(session, format, lsn_mapper_, start_position),
        stream_(session, std::max(start_position, slot.get_position()), *this) {}

  Task<> send_changes() {
    session_.client.set_stall_timeout(kReplyTimeout);
    session_.client.send_copy_both_response();
    try {
      while (true) {
        co_await flush_changes();
        co_await stream_.deliver_changes();
        write_empty_transaction_if_due();
      }
    } catch (const CopyDone&) {
      session_.client.send_copy_done();
    }
  }

 private:
  struct CopyDone : std::exception {};

  // A name means the publication that had it at the time, or else the one that has it later. A
  // rename therefore interrupts no stream.
  void set_publications(const StreamCatalog& catalog) override {
    for (RequestedPublication& requested : publications_) {
      auto found = std::ranges::find_if(catalog, [&](const auto& entry) {
        return entry.second->kind == RelationKind::kPublication &&
               entry.second->name == requested.name;
      });
      if (found == catalog.end()) found = catalog.find(requested.entry->oid);
      requested.exists = found != catalog.end();
      if (requested.exists) requested.entry = found->second;
    }
    // Only a Relation message makes a PostgreSQL subscriber notice that it copies a table again.
    writer_.forget_relations();
  }

  [[nodiscard]] std::shared_ptr<PublishedTable> find_published_table(
      const DescriptorPtr& table) const override {
    std::vector<RequestedPublication> publications = publications_;
    std::erase_if(publications, [&](const RequestedPublication& publication) {
      return !sends_table_changes(*publication.entry, *table);
    });
    if (publications.empty()) return nullptr;
    return std::make_shared<PublishedTable>(session_, table, std::move(publications));
  }

  Task<> write_change(const SelectedTable& table, const StreamTarget& target,
                      const proto::RowChange& change) override {
    check_slot_is_valid(session_, slot_);
    if (rights_.is_restricted_by(*table.descriptor)) {
      throw SqlError(SqlState::kInsufficientPrivilege,
                     R"(replication would bypass the row-level security policies of table "{}")",
                     table.descriptor->name)
          .with_hint("Give the role BYPASSRLS.");
    }
    if (!target.row_filters.empty()) return write_filtered_change(target, change);
    return send_change(target, change);
  }

  // An update that moves its row into or out of the filters becomes an insertion or a deletion.
  Task<> write_filtered_change(const StreamTarget& target, const proto::RowChange& change) {
    bool has_old_row = false;
    bool has_new_row = false;
    const auto filter_rows = [&] {
      has_old_row = change.has_old_row() && target.includes_row(change.old_row(), filter_context_);
      has_new_row = change.has_new_row() && target.includes_row(change.new_row(), filter_context_);
    };
    filter_context_.rejects_long_calls = true;
    if (!try_compute_small_change(filter_rows)) {
      filter_context_.rejects_long_calls = false;
      co_await compute_large_change(session_, change, filter_rows);
    }
    if (!has_old_row && !has_new_row) co_return;
    proto::RowChange part = change;
    if (!has_old_row) part.clear_old_row();
    if (!has_new_row) part.clear_new_row();
    if (has_old_row != has_new_row)
      part.set_kind(has_old_row ? proto::RowChange::DELETION : proto::RowChange::INSERTION);
    co_await send_change(target, part);
  }

  Task<> send_change(const StreamTarget& target, const proto::RowChange& change) {
    if (session_.client.is_output_full()) return send_change_after_flush(target, change);
    return writer_.write_change(target, change);
  }

  // The output buffer keeps its capacity, and is not charged.
  Task<> send_change_after_flush(const StreamTarget& target, const proto::RowChange& change) {
    co_await flush_changes();
    co_await writer_.write_change(target, change);
  }

  void write_truncation(Timestamp commit_timestamp,
                        std::span<const StreamTargetPtr> targets) override {
    writer_.write_truncation(commit_timestamp, targets);
  }

  void end_transaction() override {
    check_slot_is_valid(session_, slot_);
    writer_.end_transaction();
  }

  // JDBC hides keepalives from the application, which then has nothing to confirm.
  void write_empty_transaction_if_due() {
    const TimePoint now = session_.get_time();
    const Timestamp end_position = lsn_mapper_.get_end_position();
    const Timestamp confirmable_position = std::max(end_position, slot_.get_position());
    if (std::exchange(confirmable_position_, confirmable_position) != confirmable_position)
      idle_start_time_ = now;
    const bool ignores_keepalives =
        slot_.get_position() >= end_position && received_position_ > slot_.get_position();
    if (ignores_keepalives && now - idle_start_time_ >= kEmptyTransactionInterval &&
        writer_.try_write_empty_transaction(stream_.get_position())) {
      reply_request_end_time_ = now + kConfirmationRequestDuration;
    }
  }

  Task<> flush_changes() override {
    while (session_.client.has_input()) co_await read_reply();
    const TimePoint now = session_.get_time();
    if (now - reply_time_ > kReplyTimeout)
      throw SqlError(SqlState::kConnectionFailure,
                     "the replication client has not replied for {} s", kReplyTimeout / 1s);
    if (now >= keepalive_time_) {
      keepalive_time_ = now + kKeepaliveInterval;
      writer_.write_keepalive(stream_.get_position(),
                              /*requests_reply=*/now - reply_time_ > kReplyTimeout / 2 ||
                                  now < reply_request_end_time_);
    }
    // A client that accepts no output can still confirm what it has received.
    while (!co_await session_.client.try_flush_output(
        slot_.confirmed_lsn != saved_lsn_ ? save_time_ : TimePoint::max())) {
      const bool has_reply = session_.client.has_input();
      if (has_reply) co_await read_reply();
      if (!has_reply || session_.get_time() >= save_time_) co_await save_slot();
    }
    co_await session_.transaction.yield_thread();
    if (now >= save_time_) co_await save_slot();
  }

  Task<> read_reply() {
    const std::optional<std::string_view> payload = co_await session_.client.read_copy_data();
    if (!payload) throw CopyDone();
    reply_time_ = session_.get_time();
    MessageReader reader(*payload);
    const auto type = reader.read_integer<uint8_t>();
    // Hot standby feedback concerns physical replication.
    if (type == 'h') co_return;
    if (type != 'r')
      throw SqlError(SqlState::kProtocolViolation, "unexpected replication message type 0x{:02X}",
                     type);
    received_position_ = convert_lsn_to_position(reader.read_integer<Lsn>());
    // `start_position` can be in the future, where later slots would find no changes retained.
    const Timestamp max_position =
        std::min(stream_.get_position(), stream_.get_resolved_timestamp() + 1);
    const Lsn flushed_lsn =
        lsn_mapper_.resolve_confirmation(reader.read_integer<Lsn>(), max_position);
    if (upgrade_lsn(flushed_lsn) > upgrade_lsn(slot_.confirmed_lsn))
      slot_.confirmed_lsn = flushed_lsn;
    // The position that it has applied, and its clock.
    reader.read_bytes(2 * sizeof(uint64_t));
    if (reader.read_integer<uint8_t>() != 0) keepalive_time_ = reply_time_;
  }

  Task<> save_slot() {
    bool is_owned = true;
    saved_lsn_ = slot_.confirmed_lsn;
    try {
      is_owned = co_await update_slot(session_.loop, slot_, slot_.owner_id);
      last_save_time_ = session_.get_time();
    } catch (const SqlError& error) {
      spdlog::debug(R"(could not save replication slot "{}": {})", slot_.name, error.message);
    }
    if (session_.get_time() - last_save_time_ > kIsolationTimeout)
      co_await acquire_membership_lease(session_);
    save_time_ = session_.get_time() + kSlotSaveInterval;
    if (is_owned) co_return;
    check_slot_is_valid(session_, co_await fetch_slot(session_.loop, slot_.name));
    throw SqlError(SqlState::kObjectInUse,
                   R"(another session has taken over replication slot "{}")", slot_.name);
  }

  SessionContext& session_;
  const RoleRights rights_;
  ReplicationSlot& slot_;
  std::vector<RequestedPublication> publications_;
  StreamLsnMapper lsn_mapper_;
  PgoutputWriter writer_;
  TableChangeStream stream_;
  EvaluationContext filter_context_{.functions = session_.transaction.create_function_context()};
  TimePoint reply_time_ = session_.get_time();
  TimePoint keepalive_time_ = reply_time_;
  TimePoint save_time_ = reply_time_ + kSlotSaveInterval;
  Timestamp received_position_ = 0;
  // The position after the last commit that was sent, or the slot's if that is higher.
  Timestamp confirmable_position_ = 0;
  // When `confirmable_position_` last changed.
  TimePoint idle_start_time_;
  TimePoint reply_request_end_time_ = TimePoint::min();
  // Of the last attempt that shard 0 has answered.
  TimePoint last_save_time_ = reply_time_;
  // The LSN of the last attempt to save the slot.
  Lsn saved_lsn_ = slot_.confirmed_lsn;
};

}  // namespace

Task<> send_slot_changes(SessionContext& session, const ReplicationCommand& command) {
  const PgoutputOptions options = parse_pgoutput_options(command);
  std::vector<RequestedPublication> publications;
  for (const std::string& name : options.publication_names) {
    DescriptorPtr entry = co_await session.catalog.find_entry(
        make_publication_key(session.catalog, name), CatalogStore::Source::kCatalog);
    if (!entry) throw make_undefined_publication_error(name);
    publications.push_back({name, std::move(entry)});
  }
  const RoleRights rights = co_await session.access.load_rights();
  ReplicationSlot slot = co_await acquire_slot(session, command.slot_name);
  std::exception_ptr failure;
  try {
    ChangeSender sender(session, slot, convert_lsn_to_position(command.start_lsn), options.format,
                        std::move(publications), rights);
    co_await sender.send_changes();
  } catch (const SqlError&) {
    failure = std::current_exception();
  }
  // An invalidation can be the cause of `failure`.
  if (!co_await release_slot(session, slot))
    check_slot_is_valid(session, co_await fetch_slot(session.loop, slot.name));
  if (failure) std::rethrow_exception(failure);
}

}  // namespace tessera
