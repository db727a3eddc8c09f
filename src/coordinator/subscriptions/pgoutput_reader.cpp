#include "coordinator/subscriptions/pgoutput_reader.h"

#include "types/byte_order.h"
#include "types/utf8.h"

namespace tessera {
namespace {

constexpr uint8_t kRestartIdentityFlag = 2;
// Covers the structures that the applier builds for a change.
constexpr size_t kChangeOverhead = 2 * sizeof(SourceChange);

SqlError make_pgoutput_error(std::string_view subject, char type) {
  return {SqlState::kProtocolViolation, "the publisher has sent an unexpected {} of type {:#x}",
          subject, static_cast<uint8_t>(type)};
}

std::string read_source_name(MessageReader& reader) {
  const std::string_view name = reader.read_string();
  validate_utf8(name);
  return std::string(name);
}

std::vector<SourceValue> read_source_row(MessageReader& reader, const SourceRelation& relation) {
  std::vector<SourceValue> row(reader.read_integer<uint16_t>());
  if (row.size() != relation.column_names.size()) {
    throw SqlError(SqlState::kProtocolViolation,
                   R"(the publisher has sent {} columns of table "{}" instead of {})", row.size(),
                   relation.name.name, relation.column_names.size());
  }
  for (SourceValue& value : row) {
    value.kind = static_cast<SourceValue::Kind>(reader.read_integer<char>());
    if (value.kind == SourceValue::Kind::kText) {
      value.text = reader.read_bytes(reader.read_integer<uint32_t>());
    } else if (value.kind != SourceValue::Kind::kNull &&
               value.kind != SourceValue::Kind::kUnchanged) {
      throw make_pgoutput_error("value", static_cast<char>(value.kind));
    }
  }
  return row;
}

}  // namespace

void PgoutputReader::read_relation(MessageReader& reader) {
  const auto oid = reader.read_integer<uint32_t>();
  SourceRelation relation;
  relation.name.schema = read_source_name(reader);
  relation.name.name = read_source_name(reader);
  relation.has_full_identity =
      reader.read_integer<char>() == static_cast<char>(ReplicaIdentity::kFull);
  const auto column_count = reader.read_integer<uint16_t>();
  for (uint32_t index = 0; index < column_count; ++index) {
    if ((reader.read_integer<uint8_t>() & 1) != 0) relation.identity_columns.push_back(index);
    relation.column_names.push_back(read_source_name(reader));
    // The type and its modifier. The target's column decides how the text is read.
    reader.read_bytes(8);
  }
  SourceRelationPtr& known = relations_[oid];
  if (!known || *known != relation) known = std::make_shared<SourceRelation>(std::move(relation));
}

SourceRelationPtr PgoutputReader::read_relation_reference(MessageReader& reader) const {
  const auto oid = reader.read_integer<uint32_t>();
  if (const auto found = relations_.find(oid); found != relations_.end()) return found->second;
  throw SqlError(SqlState::kProtocolViolation, "the publisher has not described relation {}", oid);
}

void PgoutputReader::read_row_change(MessageReader& reader, SourceChange& change) const {
  using enum SourceChange::Kind;
  const SourceRelation& relation = *change.relations.emplace_back(read_relation_reference(reader));
  char type = reader.read_integer<char>();
  if (change.kind != kInsert && (type == 'K' || type == 'O')) {
    change.old_row = read_source_row(reader, relation);
    if (change.kind == kDelete) return;
    type = reader.read_integer<char>();
  }
  if (change.kind == kDelete || type != 'N') throw make_pgoutput_error("row", type);
  change.new_row = read_source_row(reader, relation);
  for (size_t index = 0; index < change.old_row.size(); ++index) {
    // An old row has NULL outside the identity.
    if (change.new_row[index].kind != SourceValue::Kind::kUnchanged ||
        change.old_row[index].kind != SourceValue::Kind::kText)
      continue;
    change.new_row[index] = change.old_row[index];
    change.byte_count += change.old_row[index].text.size();
  }
}

std::optional<SourceChange> PgoutputReader::read_message(std::string_view data) {
  MessageReader reader(data);
  const char stream_type = reader.read_integer<char>();
  if (stream_type != 'w' && stream_type != 'k') throw make_pgoutput_error("message", stream_type);
  if (stream_type == 'w') reader.read_bytes(sizeof(Lsn));
  SourceChange change{.lsn = reader.read_integer<Lsn>(),
                      .send_time = reader.read_integer<int64_t>(),
                      .byte_count = kChangeOverhead + data.size()};
  if (stream_type == 'k') return commit_lsn_ ? std::nullopt : std::optional(change);
  const char type = reader.read_integer<char>();
  if (type == 'R') read_relation(reader);
  // A relation, a type or an origin.
  if (type == 'R' || type == 'Y' || type == 'O') return std::nullopt;
  if (commit_lsn_.has_value() == (type == 'B')) throw make_pgoutput_error("message", type);
  if (type == 'B') {
    commit_lsn_ = reader.read_integer<Lsn>();
    return std::nullopt;
  }
  change.kind = static_cast<SourceChange::Kind>(type);
  change.lsn = commit_lsn_.value_or(0);
  if (type == 'C') {
    // The flags, and the LSN of Begin again.
    reader.read_bytes(1 + sizeof(Lsn));
    change.lsn = reader.read_integer<Lsn>();
    commit_lsn_.reset();
  } else if (type == 'T') {
    const auto relation_count = reader.read_integer<uint32_t>();
    change.restarts_identity = (reader.read_integer<uint8_t>() & kRestartIdentityFlag) != 0;
    for (uint32_t index = 0; index < relation_count; ++index)
      change.relations.push_back(read_relation_reference(reader));
  } else if (type == 'I' || type == 'U' || type == 'D') {
    read_row_change(reader, change);
    change.byte_count += (change.old_row.size() + change.new_row.size()) * sizeof(SourceValue);
  } else {
    throw make_pgoutput_error("message", type);
  }
  return change;
}

std::string encode_status_update(Lsn applied_lsn, int64_t send_time, bool requests_reply) {
  std::string message = "r";
  // The written, the flushed and the applied position.
  for (int index = 0; index < 3; ++index) append_big_endian(applied_lsn, 8, message);
  append_big_endian(send_time, 8, message);
  append_big_endian(requests_reply ? 1 : 0, 1, message);
  return message;
}

}  // namespace tessera
