#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <string>

#include "changes/change_messages.pb.h"
#include "coordinator/logical/published_table.h"
#include "coordinator/logical/replication_command.h"
#include "coordinator/logical/stream_lsn_mapper.h"
#include "coordinator/state/session_context.h"

namespace tessera {

// Converts nanoseconds since 1970 to a timestamptz value.
int64_t convert_to_timestamptz(Timestamp timestamp);

// Sends the messages of PostgreSQL's pgoutput plugin to the client of a session.
class PgoutputWriter {
 public:
  // No message has an LSN below those of `start_position`.
  PgoutputWriter(SessionContext& session, WireFormat format, StreamLsnMapper& lsn_mapper,
                 Timestamp start_position)
      : session_(session),
        format_(format),
        format_context_(session.transaction.get_format_context()),
        lsn_mapper_(lsn_mapper),
        progress_lsn_(lsn_mapper.get_start_lsn(start_position)) {}

  // These two first send Begin, Type and Relation if those are due.
  Task<> write_change(const StreamTarget& target, const proto::RowChange& change);
  void write_truncation(Timestamp commit_timestamp, std::span<const StreamTargetPtr> targets);
  // The next change of each table gets a Relation message.
  void forget_relations() { relations_.clear(); }
  // Sends Commit if there has been a Begin.
  void end_transaction();
  // Sends a transaction without changes that ends at `position`, unless a message has reached that.
  // Requires what write_keepalive does, and no open transaction.
  bool try_write_empty_transaction(Timestamp position);
  // All commits below `position` must have been written.
  void write_keepalive(Timestamp position, bool requests_reply);

 private:
  // The last Relation message of a table.
  struct SentRelation {
    DescriptorPtr table;
    std::vector<uint32_t> columns;
    // Empty for a full identity.
    std::vector<uint32_t> identity_columns;
    bool sends_old_rows = false;

    [[nodiscard]] bool is_identity_column(uint32_t index) const {
      return identity_columns.empty() || std::ranges::count(identity_columns, index) > 0;
    }
  };

  void advance_progress(Timestamp position);
  void begin_transaction(Timestamp commit_timestamp);
  void describe_type(DataType type);
  const SentRelation& describe_relation(const StreamTarget& target);
  void start_message(char type);
  void append_number(uint64_t number, size_t byte_count);
  void encode_change(const SentRelation& relation, const proto::RowChange& change);
  void append_tuple(const SentRelation& relation, std::string_view stored_row, bool is_identity);

  SessionContext& session_;
  const WireFormat format_;
  const FormatContext format_context_;
  StreamLsnMapper& lsn_mapper_;
  // The LSN in the header of the next message.
  Lsn progress_lsn_;
  // By OID.
  absl::flat_hash_map<uint32_t, SentRelation> relations_;
  // 0 between transactions.
  Timestamp commit_timestamp_ = 0;
  int64_t send_time_ = 0;
  std::string message_;
};

}  // namespace tessera
