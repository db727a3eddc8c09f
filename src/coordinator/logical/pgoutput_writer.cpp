#include "coordinator/logical/pgoutput_writer.h"

#include <boost/endian/conversion.hpp>

#include "catalog/publications.h"
#include "coordinator/logical/change_computation.h"
#include "types/byte_order.h"
#include "types/defined_types.h"

namespace tessera {
namespace {

// PostgreSQL reserves the lower transaction ids.
constexpr uint32_t kFirstNormalXid = 3;

}  // namespace

int64_t convert_to_timestamptz(Timestamp timestamp) {
  constexpr std::chrono::sys_days kEpoch = std::chrono::year(2000) / 1 / 1;
  return (Duration(timestamp) - kEpoch.time_since_epoch()) / 1us;
}

void PgoutputWriter::append_number(uint64_t number, size_t byte_count) {
  append_big_endian(number, byte_count, message_);
}

void PgoutputWriter::advance_progress(Timestamp position) {
  progress_lsn_ = std::max(progress_lsn_, lsn_mapper_.get_progress_lsn(position));
}

void PgoutputWriter::start_message(char type) {
  message_ = 'w';
  append_number(progress_lsn_, 8);
  append_number(progress_lsn_, 8);
  append_number(send_time_, 8);
  message_ += type;
}

void PgoutputWriter::write_keepalive(Timestamp position, bool requests_reply) {
  advance_progress(position);
  message_ = 'k';
  append_number(progress_lsn_, 8);
  append_number(convert_to_timestamptz(session_.loop.event_loop.get_wall_time()), 8);
  append_number(requests_reply ? 1 : 0, 1);
  session_.client.send_copy_data(message_);
}

void PgoutputWriter::begin_transaction(Timestamp commit_timestamp) {
  if (std::exchange(commit_timestamp_, commit_timestamp) != 0) return;
  send_time_ = convert_to_timestamptz(session_.loop.event_loop.get_wall_time());
  lsn_mapper_.register_commit(commit_timestamp);
  advance_progress(commit_timestamp);
  start_message('B');
  append_number(lsn_mapper_.get_final_lsn(commit_timestamp_), 8);
  append_number(convert_to_timestamptz(commit_timestamp_), 8);
  append_number(kFirstNormalXid + commit_timestamp_ % (UINT32_MAX - kFirstNormalXid), 4);
  session_.client.send_copy_data(message_);
}

void PgoutputWriter::end_transaction() {
  if (commit_timestamp_ == 0) return;
  const Lsn end_lsn = lsn_mapper_.get_end_lsn(commit_timestamp_);
  progress_lsn_ = end_lsn;
  start_message('C');
  append_number(/*number=*/0, 1);
  append_number(lsn_mapper_.get_final_lsn(commit_timestamp_), 8);
  append_number(end_lsn, 8);
  append_number(convert_to_timestamptz(std::exchange(commit_timestamp_, 0)), 8);
  session_.client.send_copy_data(message_);
}

bool PgoutputWriter::try_write_empty_transaction(Timestamp position) {
  if (lsn_mapper_.get_progress_lsn(position - 1) <= progress_lsn_) return false;
  begin_transaction(position - 1);
  end_transaction();
  return true;
}

// As in PostgreSQL, a domain has its own OID and the name of its base type.
void PgoutputWriter::describe_type(DataType type) {
  const uint32_t oid = get_type_oid(type.get_declared_type());
  if (oid < kFirstUserTypeOid) return;
  start_message('Y');
  append_number(oid, 4);
  if (is_domain_type(type.domain)) type.domain = TypeId::kNone;
  if (const TypeId named_type = find_named_type(type); named_type != TypeId::kNone)
    message_ += get_type_identity(named_type).schema;
  message_ += '\0' + std::string(get_type_info(type.get_declared_type()).name) + '\0';
  session_.client.send_copy_data(message_);
}

const PgoutputWriter::SentRelation& PgoutputWriter::describe_relation(const StreamTarget& target) {
  const DescriptorPtr& table = target.table;
  SentRelation& relation = relations_[table->oid];
  if (relation.table == table && relation.columns == target.columns) return relation;
  relation = {table, target.columns, list_identity_columns(*table, target.columns),
              target.sends_old_rows};
  for (const uint32_t index : relation.columns) describe_type(table->columns[index].type);
  start_message('R');
  append_number(table->oid, 4);
  message_ += table->schema + '\0' + table->name + '\0';
  message_ += static_cast<char>(relation.identity_columns.empty() ? ReplicaIdentity::kFull
                                                                  : table->replica_identity);
  append_number(relation.columns.size(), 2);
  for (const uint32_t index : relation.columns) {
    const ColumnDescriptor& column = table->columns[index];
    append_number(relation.is_identity_column(index) ? 1 : 0, 1);
    message_ += column.name + '\0';
    append_number(get_type_oid(column.type.get_declared_type()), 4);
    append_number(column.type.get_declared_typmod(), 4);
  }
  session_.client.send_copy_data(message_);
  return relation;
}

void PgoutputWriter::append_tuple(const SentRelation& relation, std::string_view stored_row,
                                  bool is_identity) {
  const Row row = decode_stored_row(*relation.table, stored_row);
  append_number(relation.columns.size(), 2);
  for (const uint32_t index : relation.columns) {
    if (row[index].is_null() || (is_identity && !relation.is_identity_column(index))) {
      message_ += 'n';
      continue;
    }
    message_ += format_ == WireFormat::kBinary ? 'b' : 't';
    append_number(/*number=*/0, 4);
    const size_t start = message_.size();
    const TypeId type = relation.table->columns[index].type.id;
    if (format_ == WireFormat::kBinary) {
      append_binary_value(row[index], type, message_);
    } else {
      append_text_value(row[index], type, format_context_, message_);
    }
    boost::endian::store_big_u32(reinterpret_cast<unsigned char*>(&message_[start - 4]),
                                 message_.size() - start);
  }
}

void PgoutputWriter::encode_change(const SentRelation& relation, const proto::RowChange& change) {
  // Indexed by proto::RowChange::Kind.
  constexpr std::string_view kMessageTypes = "DUI";
  start_message(kMessageTypes[change.kind()]);
  append_number(relation.table->oid, 4);
  if (change.has_old_row() && (!change.has_new_row() || relation.sends_old_rows)) {
    message_ += relation.identity_columns.empty() ? 'O' : 'K';
    append_tuple(relation, change.old_row(), /*is_identity=*/true);
  }
  if (change.has_new_row()) {
    message_ += 'N';
    append_tuple(relation, change.new_row(), /*is_identity=*/false);
  }
}

Task<> PgoutputWriter::write_change(const StreamTarget& target, const proto::RowChange& change) {
  begin_transaction(change.commit_timestamp());
  const SentRelation& relation = describe_relation(target);
  const auto encode = [&] { encode_change(relation, change); };
  if (try_compute_small_change(encode)) co_return session_.client.send_copy_data(message_);
  message_.clear();
  const RetainedMemory memory = co_await compute_large_change(session_, change, encode);
  session_.client.send_copy_data(std::exchange(message_, {}));
}

void PgoutputWriter::write_truncation(Timestamp commit_timestamp,
                                      std::span<const StreamTargetPtr> targets) {
  begin_transaction(commit_timestamp);
  for (const StreamTargetPtr& target : targets) describe_relation(*target);
  start_message('T');
  append_number(targets.size(), 4);
  append_number(/*number=*/0, 1);
  for (const StreamTargetPtr& target : targets) append_number(target->table->oid, 4);
  session_.client.send_copy_data(message_);
}

}  // namespace tessera
