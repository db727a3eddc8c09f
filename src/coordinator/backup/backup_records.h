#pragma once

#include <optional>
#include <string>

#include "coordinator/state/session_context.h"

// The named rows of the catalog's record table that belong to archives, restores and subscriptions.
// No backup has them. All functions run in the session's transaction.
namespace tessera {

Task<std::optional<std::string>> read_backup_record(SessionContext& session, std::string name);
Task<std::optional<std::string>> lock_backup_record(SessionContext& session, std::string name);
// Returns false if the record exists. It waits for another transaction that is inserting it.
Task<bool> insert_backup_record(SessionContext& session, std::string name, std::string value);
Task<> update_backup_record(SessionContext& session, std::string name, std::string value);
Task<> delete_backup_record(SessionContext& session, std::string name);

// Throws XX001 if `bytes` is malformed.
template <typename Message>
Message parse_backup_message(std::string_view bytes) {
  Message message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())))
    throw SqlError(SqlState::kDataCorrupted, "malformed {}", message.GetTypeName());
  return message;
}

}  // namespace tessera
