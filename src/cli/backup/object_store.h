#pragma once

#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "coordinator/backup/backup_messages.pb.h"

namespace tessera::backup {

// A flat set of named files. Thread-safe. Methods block, and throw std::runtime_error that names
// the file and no credential.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;
  // Atomic, and durable on return.
  virtual void put_object(const std::string& name, std::string_view contents) = 0;
  // Returns nothing if there is no such file.
  virtual std::optional<std::string> get_object(const std::string& name) = 0;
  virtual void delete_object(const std::string& name) = 0;
  // Returns the names above `start_name`, sorted. A missing directory has no files.
  virtual std::vector<std::string> list_objects_after(const std::string& start_name) = 0;
  std::vector<std::string> list_objects() { return list_objects_after(""); }
};

inline constexpr std::string_view kS3Scheme = "s3://";
inline bool is_s3_url(std::string_view url) { return url.starts_with(kS3Scheme); }

// It does not create the directory.
std::unique_ptr<ObjectStore> open_directory_store(const std::string& path);
// Its requests throw once `stop_token` is set.
std::unique_ptr<ObjectStore> open_s3_store(const proto::BackupLocation& location,
                                           std::stop_token stop_token);

}  // namespace tessera::backup
