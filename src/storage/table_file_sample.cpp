#include "storage/table_file_sample.h"

#include <algorithm>
#include <random>

#include "storage/key_format.h"

namespace tessera {
namespace {

constexpr const char* kPropertyName = "tessera.sample";
constexpr int kMaxKeyCount = 32;
// The properties of all files stay in memory.
constexpr size_t kMaxStratumSize = size_t{16} << 10;

void remove_alternate_keys(google::protobuf::RepeatedPtrField<std::string>& keys) {
  for (int index = 1; 2 * index < keys.size(); ++index) keys.SwapElements(index, 2 * index);
  keys.DeleteSubrange((keys.size() + 1) / 2, keys.size() / 2);
}

class StratumSampler {
 public:
  explicit StratumSampler(proto::TableFileSample::Stratum& stratum) : stratum_(stratum) {}

  void add_entry(std::string_view key, std::string_view end_key = {}) {
    stratum_.set_entry_count(stratum_.entry_count() + 1);
    if (--remaining_count_ > 0) return;
    stratum_.add_keys(key.data(), key.size());
    if (!end_key.empty()) stratum_.add_end_keys(end_key.data(), end_key.size());
    if (stratum_.keys_size() > kMaxKeyCount ||
        (stratum_.keys_size() > 2 && stratum_.ByteSizeLong() > kMaxStratumSize)) {
      remove_alternate_keys(*stratum_.mutable_keys());
      remove_alternate_keys(*stratum_.mutable_end_keys());
      mean_distance_ *= 2;
    }
    // A fixed distance could select only the oldest version of rows that have equally many.
    remaining_count_ = 1 + random_() % (2 * mean_distance_ - 1);
  }

 private:
  proto::TableFileSample::Stratum& stratum_;
  std::minstd_rand random_;  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  uint64_t mean_distance_ = 1;
  uint64_t remaining_count_ = 1;
};

class SampleCollector final : public rocksdb::TablePropertiesCollector {
 public:
  [[nodiscard]] const char* Name() const override { return "TesseraSampleCollector"; }
  rocksdb::Status AddUserKey(const rocksdb::Slice& key_slice, const rocksdb::Slice& value,
                             rocksdb::EntryType type, rocksdb::SequenceNumber /*sequence*/,
                             uint64_t /*file_size*/) override {
    const std::string_view key = key_slice.ToStringView();
    if (type == rocksdb::kEntryRangeDeletion) {
      range_deletions_.add_entry(key, value.ToStringView());
    } else if (type == rocksdb::kEntryPut && is_version_key(key)) {
      (is_tombstone(value.ToStringView()) ? row_tombstones_ : row_values_).add_entry(key);
      sample_.set_max_timestamp(std::max(sample_.max_timestamp(), get_timestamp(key)));
    }
    return rocksdb::Status::OK();
  }
  rocksdb::Status Finish(rocksdb::UserCollectedProperties* properties) override {
    properties->emplace(kPropertyName, sample_.SerializeAsString());
    return rocksdb::Status::OK();
  }
  [[nodiscard]] rocksdb::UserCollectedProperties GetReadableProperties() const override {
    return {};
  }

 private:
  proto::TableFileSample sample_;
  StratumSampler row_values_{*sample_.mutable_row_values()};
  StratumSampler row_tombstones_{*sample_.mutable_row_tombstones()};
  StratumSampler range_deletions_{*sample_.mutable_range_deletions()};
};

class SampleCollectorFactory final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  [[nodiscard]] const char* Name() const override { return "TesseraSampleCollectorFactory"; }
  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context /*context*/) override {
    return new SampleCollector();
  }
};

}  // namespace

std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> create_table_file_sampler() {
  return std::make_shared<SampleCollectorFactory>();
}

proto::TableFileSample read_table_file_sample(const rocksdb::TableProperties& properties) {
  proto::TableFileSample sample;
  const auto position = properties.user_collected_properties.find(kPropertyName);
  if (position != properties.user_collected_properties.end() &&
      !sample.ParseFromString(position->second)) {
    sample.Clear();
  }
  return sample;
}

}  // namespace tessera
