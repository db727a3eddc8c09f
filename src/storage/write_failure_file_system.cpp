#include "storage/write_failure_file_system.h"

#include <utility>

namespace tessera {
namespace {

using FailureHandler = std::function<void(std::string_view)>;
using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

class ReportingFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  ReportingFile(std::unique_ptr<rocksdb::FSWritableFile> file, const FailureHandler& handler)
      : FSWritableFileOwnerWrapper(std::move(file)), handler_(handler) {}

  using FSWritableFileOwnerWrapper::Append;
  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options,
                  IODebugContext* context) override {
    return check_status(target()->Append(data, options, context));
  }
  IOStatus RangeSync(uint64_t offset, uint64_t size, const IOOptions& options,
                     IODebugContext* context) override {
    return check_status(target()->RangeSync(offset, size, options, context));
  }
  IOStatus Sync(const IOOptions& options, IODebugContext* context) override {
    return check_status(target()->Sync(options, context));
  }
  IOStatus Fsync(const IOOptions& options, IODebugContext* context) override {
    return check_status(target()->Fsync(options, context));
  }

 private:
  [[nodiscard]] IOStatus check_status(IOStatus status) const {
    if (!status.ok()) handler_("could not write a RocksDB file: " + status.ToString());
    return status;
  }

  const FailureHandler& handler_;
};

class ReportingFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  ReportingFileSystem(const std::shared_ptr<rocksdb::FileSystem>& base, FailureHandler handler)
      : FileSystemWrapper(base), handler_(std::move(handler)) {}

  [[nodiscard]] const char* Name() const override { return "TesseraReportingFileSystem"; }

  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file,
                           IODebugContext* context) override {
    IOStatus status = target()->NewWritableFile(path, options, file, context);
    if (status.ok()) *file = std::make_unique<ReportingFile>(std::move(*file), handler_);
    return status;
  }

 private:
  const FailureHandler handler_;
};

}  // namespace

std::shared_ptr<rocksdb::FileSystem> report_write_failures(
    const std::shared_ptr<rocksdb::FileSystem>& base, FailureHandler handler) {
  return std::make_shared<ReportingFileSystem>(base, std::move(handler));
}

}  // namespace tessera
