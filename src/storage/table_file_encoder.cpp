#include "storage/table_file_encoder.h"

#include <rocksdb/env.h>
#include <rocksdb/file_system.h>
#include <rocksdb/sst_file_writer.h>

#include <string>
#include <utility>

#include "storage/rocksdb_status.h"

namespace tessera {
namespace {

class StringFile final : public rocksdb::FSWritableFile {
 public:
  explicit StringFile(std::string& bytes) : bytes_(bytes) {}

  using FSWritableFile::Append;
  rocksdb::IOStatus Append(const rocksdb::Slice& data, const rocksdb::IOOptions& /*options*/,
                           rocksdb::IODebugContext* /*context*/) override {
    bytes_.append(data.data(), data.size());
    return {};
  }
  rocksdb::IOStatus Close(const rocksdb::IOOptions& /*options*/,
                          rocksdb::IODebugContext* /*context*/) override {
    return {};
  }
  rocksdb::IOStatus Flush(const rocksdb::IOOptions& /*options*/,
                          rocksdb::IODebugContext* /*context*/) override {
    return {};
  }
  rocksdb::IOStatus Sync(const rocksdb::IOOptions& /*options*/,
                         rocksdb::IODebugContext* /*context*/) override {
    return {};
  }

 private:
  std::string& bytes_;
};

class StringFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  explicit StringFileSystem(std::string& bytes)
      : FileSystemWrapper(rocksdb::FileSystem::Default()), bytes_(bytes) {}

  [[nodiscard]] const char* Name() const override { return "TesseraStringFileSystem"; }
  rocksdb::IOStatus NewWritableFile(const std::string& /*path*/,
                                    const rocksdb::FileOptions& /*options*/,
                                    std::unique_ptr<rocksdb::FSWritableFile>* file,
                                    rocksdb::IODebugContext* /*context*/) override {
    *file = std::make_unique<StringFile>(bytes_);
    return {};
  }

 private:
  std::string& bytes_;
};

class RocksDbFileEncoder final : public TableFileEncoder {
 public:
  explicit RocksDbFileEncoder(rocksdb::Options options)
      : environment_(rocksdb::NewCompositeEnv(std::make_shared<StringFileSystem>(bytes_))) {
    options.env = environment_.get();
    options.listeners.clear();
    options.writable_file_max_buffer_size = 64 << 10;
    writer_ = std::make_unique<rocksdb::SstFileWriter>(rocksdb::EnvOptions(options), options,
                                                       /*column_family=*/nullptr,
                                                       /*invalidate_page_cache=*/false);
    check_status(writer_->Open(""), "encode a table file");
  }

  void write_entry(std::string_view key, std::string_view value) override {
    check_status(writer_->Put(key, value), "encode a table file");
  }
  void finish_file() override { check_status(writer_->Finish(), "encode a table file"); }
  std::string take_bytes() override { return std::exchange(bytes_, {}); }

 private:
  std::string bytes_;
  const std::unique_ptr<rocksdb::Env> environment_;
  std::unique_ptr<rocksdb::SstFileWriter> writer_;
};

}  // namespace

std::unique_ptr<TableFileEncoder> create_table_file_encoder(rocksdb::Options options) {
  return std::make_unique<RocksDbFileEncoder>(std::move(options));
}

}  // namespace tessera
