#pragma once

#include <memory>
#include <string>
#include <utility>

#include "sql/executor/spill/spill_storage.h"

namespace tessera {

// Spill files that never suspend.
class InMemorySpillStorage final : public SpillStorage {
 public:
  std::shared_ptr<SpillFile> create_file(std::shared_ptr<SpillQuota> /*quota*/) override {
    return std::make_shared<StringFile>(*this);
  }

  size_t written_byte_count = 0;
  size_t open_file_count = 0;

 private:
  class StringFile final : public SpillFile {
   public:
    explicit StringFile(InMemorySpillStorage& storage) : storage_(storage) {
      ++storage_.open_file_count;
    }
    StringFile(const StringFile&) = delete;
    StringFile& operator=(const StringFile&) = delete;
    ~StringFile() override { --storage_.open_file_count; }

    Task<uint64_t> append_data(std::string data) override {
      storage_.written_byte_count += data.size();
      content_ += data;
      co_return content_.size() - data.size();
    }
    Task<std::string> read_data(uint64_t offset, size_t byte_count) override {
      co_return content_.substr(offset, byte_count);
    }

   private:
    InMemorySpillStorage& storage_;
    std::string content_;
  };
};

}  // namespace tessera
