#include "controller/stored_state.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

namespace tessera {
namespace {

constexpr const char* kAlternateSuffix = "/alternate";
// Leaves room for the leader's record, which every write includes.
constexpr size_t kMaxWriteSize = kMaxMetadataWriteSize - 1024;

}  // namespace

const MetadataRecords& StoredState::load_records(const MetadataRecords& stored_records) {
  const auto selector = stored_records.find(selector_key_);
  alternated_keys_ = absl::StrSplit(selector == stored_records.end() ? "" : selector->second, '\n',
                                    absl::SkipEmpty());
  records_.clear();
  for (const auto& [key, value] : stored_records) {
    const std::string primary_key(absl::StripSuffix(key, kAlternateSuffix));
    if (key != selector_key_ && key == get_current_key(primary_key)) records_[primary_key] = value;
  }
  return records_;
}

std::vector<MetadataRecords> StoredState::plan_writes(MetadataRecords records) {
  std::erase_if(records,
                [this](const auto& entry) { return records_[entry.first] == entry.second; });
  size_t total_size = 0;
  for (const auto& [key, value] : records) total_size += get_current_key(key).size() + value.size();
  const bool is_staged = total_size > kMaxWriteSize;

  std::vector<MetadataRecords> writes(1);
  size_t write_size = 0;
  for (auto& [primary_key, value] : records) {
    if (is_staged && alternated_keys_.erase(primary_key) == 0) alternated_keys_.insert(primary_key);
    const std::string key = get_current_key(primary_key);
    if (write_size + key.size() + value.size() > kMaxWriteSize) {
      writes.emplace_back();
      write_size = 0;
    }
    write_size += key.size() + value.size();
    writes.back()[key] = records_[primary_key] = std::move(value);
  }
  if (is_staged) writes.emplace_back()[selector_key_] = absl::StrJoin(alternated_keys_, "\n");
  return writes;
}

std::string StoredState::get_current_key(const std::string& primary_key) const {
  return alternated_keys_.contains(primary_key) ? primary_key + kAlternateSuffix : primary_key;
}

}  // namespace tessera
