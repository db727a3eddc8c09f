#include "coordinator/logical/change_sender.h"

#include <spdlog/spdlog.h>

#include "catalog/partition_tables.h"
#include "catalog/publications.h"
#include "changes/resolved_timestamp.h"
#include "coordinator/logical/pgoutput_writer.h"
#include "coordinator/logical/publication_ddl.h"
#include "coordinator/logical/published_subsets.h"
#include "coordinator/logical/slot_commands.h"
#include "coordinator/logical/table_change_stream.h"
#include "pgwire/message_reader.h"

namespace tessera {
namespace {

constexpr Duration kKeepaliveInterval = 100ms;
constexpr Duration kSlotSaveInterval = 1s;
// PostgreSQL's default wal_sender_timeout.
constexpr Duration kReplyTimeout = 60s;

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
               PgoutputOptions options, RoleRights rights)
      : session_(session),
        rights_(std::move(rights)),
        slot_(slot),
        options_(std::move(options)),
        writer_(session, options_.format, start_position,
                [this](const RelationDescriptor& table) -> const std::vector<uint32_t>& {
                  return get_subset(table).columns;
                }),
        stream_(session, std::max(start_position, slot.get_position()), *this) {}

  Task<> send_changes() {
    session_.client.set_stall_timeout(kReplyTimeout);
    session_.client.send_copy_both_response();
    try {
      while (true) {
        co_await flush_changes();
        co_await stream_.deliver_changes();
      }
    } catch (const CopyDone&) {
      session_.client.send_copy_done();
    }
  }

 private:
  struct CopyDone : std::exception {};

  void set_catalog(const StreamCatalog& catalog) override {
    const size_t old_count = std::exchange(publications_, {}).size();
    catalog_ = &catalog;
    published_partitions_.clear();
    for (const auto& [oid, entry] : catalog) {
      if (entry->kind == RelationKind::kPublication &&
          std::ranges::count(options_.publication_names, entry->name) > 0)
        publications_.push_back(entry);
    }
    previous_subsets_ = std::exchange(subsets_, {});
    for (const auto& [oid, entry] : catalog) {
      std::vector<DescriptorPtr> publications = publications_;
      std::erase_if(publications, [&table = *entry](const DescriptorPtr& publication) {
        return !sends_table_changes(*publication, table);
      });
      if (!publications.empty())
        subsets_.emplace(entry->id, combine_published_subsets(session_, publications, *entry));
    }
    if (publications_.size() < old_count) {
      session_.send_notice(
          NoticeSeverity::kWarning,
          {SqlState::kWarning, "a publication of this stream was dropped or renamed at {}",
           format_lsn(convert_position_to_lsn(stream_.get_position()))});
    }
  }

  [[nodiscard]] std::optional<Interest> get_interest(
      const RelationDescriptor& table) const override {
    const auto subset = subsets_.find(table.id);
    if (subset == subsets_.end()) return std::nullopt;
    return Interest{.needs_old_rows =
                        subset->second.sends_old_rows || !subset->second.row_filters.empty()};
  }

  [[nodiscard]] const StreamedSubset& get_subset(const RelationDescriptor& table) const {
    const auto subset = subsets_.find(table.id);
    return subset != subsets_.end() ? subset->second : previous_subsets_.at(table.id);
  }

  // An update that moves its row into or out of the filters becomes an insertion or a deletion.
  void write_filtered_change(const DescriptorPtr& table, const proto::RowChange& change) {
    const StreamedSubset& subset = get_subset(*table);
    if (subset.row_filters.empty()) return writer_.write_change(table, change);
    const bool has_old_row =
        change.has_old_row() && subset.includes_row(*table, change.old_row(), filter_context_);
    const bool has_new_row =
        change.has_new_row() && subset.includes_row(*table, change.new_row(), filter_context_);
    if (!has_old_row && !has_new_row) return;
    proto::RowChange part = change;
    if (!has_old_row || (has_new_row && !subset.sends_old_rows)) part.clear_old_row();
    if (!has_new_row) part.clear_new_row();
    if (has_old_row != has_new_row)
      part.set_kind(has_old_row ? proto::RowChange::DELETION : proto::RowChange::INSERTION);
    writer_.write_change(table, part);
  }

  void write_change(const DescriptorPtr& table, const proto::RowChange& change) override {
    check_slot_is_valid(session_, slot_);
    if (rights_.is_restricted_by(*table)) {
      throw SqlError(SqlState::kInsufficientPrivilege,
                     R"(replication would bypass the row-level security policies of table "{}")",
                     table->name)
          .with_hint("Give the role BYPASSRLS.");
    }
    if (!table->partitioning) return write_filtered_change(table, change);
    const Partition* leaf = table->partitioning.find_leaf(decode_storage_number(change.row_key()));
    if (leaf == nullptr) return;
    if (const DescriptorPtr& published = find_published_table(table, leaf->oid))
      writer_.write_change(published, change);
  }

  // Returns the table under whose name the rows of the leaf are sent, or null.
  const DescriptorPtr& find_published_table(const DescriptorPtr& root, uint32_t leaf_oid) {
    const auto [entry, is_new] = published_partitions_.try_emplace({root, leaf_oid});
    if (!is_new) return entry->second;
    uint32_t highest_oid = 0;
    for (const DescriptorPtr& publication : publications_) {
      const uint32_t oid = sends_table_changes(*publication, *root)
                               ? find_published_oid(*publication, *root, leaf_oid)
                               : 0;
      if (oid != 0 && (highest_oid == 0 || root->partitioning.is_within(highest_oid, oid)))
        highest_oid = oid;
    }
    return entry->second = project_partition(root, highest_oid);
  }

  void write_truncation(Timestamp commit_timestamp,
                        std::span<const DescriptorPtr> tables) override {
    std::map<uint32_t, DescriptorPtr> published_tables;
    for (const DescriptorPtr& table : tables) {
      if (!table->partitioning) {
        published_tables[table->oid] = table;
        continue;
      }
      const DescriptorPtr& root = catalog_->at(table->get_root_oid());
      for (const Partition* leaf : root->partitioning.list_subtree(table->oid)) {
        const DescriptorPtr published =
            leaf->is_leaf() ? find_published_table(root, leaf->oid) : nullptr;
        // As in PostgreSQL, the truncation of a part of a published table is not sent.
        if (published && root->partitioning.is_within(published->oid, table->oid))
          published_tables[published->oid] = published;
      }
    }
    std::vector<DescriptorPtr> sent_tables;
    for (const auto& [oid, table] : published_tables) sent_tables.push_back(table);
    if (!sent_tables.empty()) writer_.write_truncation(commit_timestamp, sent_tables);
  }

  void end_transaction() override {
    check_slot_is_valid(session_, slot_);
    writer_.end_transaction();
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
                              /*requests_reply=*/now - reply_time_ > kReplyTimeout / 2);
    }
    co_await session_.client.flush_output();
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
    // The position that the client has received.
    reader.read_integer<Lsn>();
    // `start_position` can be in the future, where later slots would find no changes retained.
    const Lsn max_lsn = get_commit_lsn(
        std::min(stream_.get_position(), session_.loop.resolved_timestamp->get_timestamp() + 1));
    slot_.confirmed_lsn =
        std::max(slot_.confirmed_lsn, std::min(upgrade_lsn(reader.read_integer<Lsn>()), max_lsn));
    // The position that it has applied, and its clock.
    reader.read_bytes(2 * sizeof(uint64_t));
    if (reader.read_integer<uint8_t>() != 0) keepalive_time_ = reply_time_;
  }

  Task<> save_slot() {
    bool is_owned = true;
    try {
      is_owned = co_await update_slot(session_.loop, slot_, slot_.owner_id);
    } catch (const SqlError& error) {
      spdlog::debug(R"(could not save replication slot "{}": {})", slot_.name, error.message);
    }
    save_time_ = session_.get_time() + kSlotSaveInterval;
    if (is_owned) co_return;
    check_slot_is_valid(session_, co_await fetch_slot(session_.loop, slot_.name));
    throw SqlError(SqlState::kObjectInUse,
                   R"(another session has taken over replication slot "{}")", slot_.name);
  }

  SessionContext& session_;
  const RoleRights rights_;
  ReplicationSlot& slot_;
  const PgoutputOptions options_;
  PgoutputWriter writer_;
  TableChangeStream stream_;
  std::vector<DescriptorPtr> publications_;
  // By relation id. A transaction that changes the catalog can also have changes of the previous
  // ones.
  absl::flat_hash_map<RelationId, StreamedSubset> subsets_;
  absl::flat_hash_map<RelationId, StreamedSubset> previous_subsets_;
  EvaluationContext filter_context_{.functions = session_.transaction.create_function_context()};
  const StreamCatalog* catalog_ = nullptr;
  // The results of find_published_table.
  std::map<std::pair<DescriptorPtr, uint32_t>, DescriptorPtr> published_partitions_;
  TimePoint reply_time_ = session_.get_time();
  TimePoint keepalive_time_ = reply_time_;
  TimePoint save_time_ = reply_time_ + kSlotSaveInterval;
};

}  // namespace

Task<> send_slot_changes(SessionContext& session, const ReplicationCommand& command) {
  PgoutputOptions options = parse_pgoutput_options(command);
  for (const std::string& name : options.publication_names) {
    if (!co_await session.catalog.find_entry(make_publication_key(session.catalog, name),
                                             CatalogStore::Source::kCatalog))
      throw make_undefined_publication_error(name);
  }
  const RoleRights rights = co_await session.access.load_rights();
  ReplicationSlot slot = co_await acquire_slot(session, command.slot_name);
  std::exception_ptr failure;
  try {
    ChangeSender sender(session, slot, convert_lsn_to_position(command.start_lsn),
                        std::move(options), rights);
    co_await sender.send_changes();
  } catch (const SqlError&) {
    failure = std::current_exception();
  }
  // An invalidation can be the cause of `failure`.
  if (!co_await update_slot(session.loop, slot, /*new_owner_id=*/0))
    check_slot_is_valid(session, co_await fetch_slot(session.loop, slot.name));
  if (failure) std::rethrow_exception(failure);
}

}  // namespace tessera
