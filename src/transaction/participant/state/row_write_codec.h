#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "storage/version_header.h"
#include "transaction/log_entries.pb.h"
#include "transaction/participant/locks/row_entry.h"

// The uncommitted writes of a RowEntry in spills and migrations, and their version in the log.
namespace tessera {

// Neither of these two sets the savepoint level.
void encode_write(const RowEntry::Write& write, proto::UncommittedWrite& saved);
void encode_successor(const RowEntry::Successor& successor, proto::UncommittedSuccessor& saved);
RowEntry::Write decode_write(const proto::UncommittedWrite& saved);
RowEntry::Successor decode_successor(const proto::UncommittedSuccessor& saved);

// Sets the value and the header fields of `row` to the version that a commit stores. The arguments
// are the row's writes, of which there is at least one, and its last successor, which can be null.
void encode_version(std::span<const RowEntry::Write> writes, const RowEntry::Successor* successor,
                    proto::RowWrite& row);
// The views of the result point into `row`.
VersionHeader get_version_header(const proto::RowWrite& row);

// Returns nothing for a deletion. `Write` is a RowWrite or an UncommittedWrite.
template <typename Write>
std::optional<std::string_view> get_written_value(const Write& write) {
  return write.has_value() ? std::optional<std::string_view>(write.value()) : std::nullopt;
}

void encode_locker_state(const RowLockerState& state, proto::RowLockerState& saved);
RowLockerState decode_locker_state(const proto::RowLockerState& saved);

}  // namespace tessera
