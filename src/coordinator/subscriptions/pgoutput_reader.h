#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "catalog/relation_descriptor.h"
#include "coordinator/logical/lsn.h"
#include "pgwire/message_reader.h"

namespace tessera {

// A table as the publisher has described it.
struct SourceRelation {
  bool operator==(const SourceRelation&) const = default;

  QualifiedName name;
  std::vector<std::string> column_names;
  // Indexes in `column_names`.
  std::vector<uint32_t> identity_columns;
  bool has_full_identity = false;
};
using SourceRelationPtr = std::shared_ptr<const SourceRelation>;

struct SourceValue {
  // The characters are those of the protocol. An update does not send an unchanged TOAST value.
  enum class Kind : char { kNull = 'n', kUnchanged = 'u', kText = 't' };

  bool operator==(const SourceValue&) const = default;

  Kind kind = Kind::kNull;
  std::string text{};
};

struct SourceChange {
  // kProgress is a commit, or a keepalive between transactions.
  enum class Kind : char {
    kInsert = 'I',
    kUpdate = 'U',
    kDelete = 'D',
    kTruncate = 'T',
    kProgress = 'C'
  };

  // The values of the row's identity before the change.
  [[nodiscard]] const std::vector<SourceValue>& get_identity_row() const {
    return old_row.empty() ? new_row : old_row;
  }

  Kind kind = Kind::kProgress;
  // The LSN of its transaction's commit. With kProgress, all commits below it have been sent.
  Lsn lsn = 0;
  // A timestamptz.
  int64_t send_time = 0;
  // Only a truncation has several.
  std::vector<SourceRelationPtr> relations{};
  // Each is empty, or has all columns of the relation.
  std::vector<SourceValue> old_row{};
  std::vector<SourceValue> new_row{};
  bool restarts_identity = false;
  // An estimate of its memory.
  size_t byte_count = 0;
};

// Decodes version 1 of pgoutput in text format, the inverse of PgoutputWriter.
class PgoutputReader {
 public:
  // `data` is one CopyData of the stream. Throws 08P01, or 22021 for an invalid name.
  std::optional<SourceChange> read_message(std::string_view data);

 private:
  void read_relation(MessageReader& reader);
  SourceRelationPtr read_relation_reference(MessageReader& reader) const;
  void read_row_change(MessageReader& reader, SourceChange& change) const;

  // By the publisher's OID.
  absl::flat_hash_map<uint32_t, SourceRelationPtr> relations_;
  // Empty between transactions.
  std::optional<Lsn> commit_lsn_;
};

// Returns the standby status update that confirms the commits below `applied_lsn`.
std::string encode_status_update(Lsn applied_lsn, int64_t send_time, bool requests_reply);

}  // namespace tessera
