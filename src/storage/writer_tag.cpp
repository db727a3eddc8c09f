#include "storage/writer_tag.h"

#include <fmt/core.h>

namespace tessera {
namespace {

constexpr const char* kWriterPropertyName = "tessera.writer";

class TagCollector final : public rocksdb::TablePropertiesCollector {
 public:
  explicit TagCollector(std::string tag) : tag_(std::move(tag)) {}

  [[nodiscard]] const char* Name() const override { return "TesseraTagCollector"; }
  rocksdb::Status Add(const rocksdb::Slice& /*key*/, const rocksdb::Slice& /*value*/) override {
    return rocksdb::Status::OK();
  }
  rocksdb::Status Finish(rocksdb::UserCollectedProperties* properties) override {
    properties->emplace(kWriterPropertyName, tag_);
    return rocksdb::Status::OK();
  }
  [[nodiscard]] rocksdb::UserCollectedProperties GetReadableProperties() const override {
    return {};
  }

 private:
  std::string tag_;
};

class TagCollectorFactory final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  explicit TagCollectorFactory(std::string tag) : tag_(std::move(tag)) {}

  [[nodiscard]] const char* Name() const override { return "TesseraTagCollectorFactory"; }
  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context /*context*/) override {
    return new TagCollector(tag_);
  }

 private:
  std::string tag_;
};

}  // namespace

std::string make_writer_tag(std::string_view session_id, size_t writer_id) {
  return fmt::format("{}:{}", session_id, writer_id);
}

std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> create_writer_tagger(std::string tag) {
  return std::make_shared<TagCollectorFactory>(std::move(tag));
}

bool is_from_other_writer(const rocksdb::TableProperties& properties, std::string_view tag) {
  const auto position = properties.user_collected_properties.find(kWriterPropertyName);
  return position != properties.user_collected_properties.end() && position->second != tag &&
         position->second.starts_with(tag.substr(0, tag.find(':') + 1));
}

}  // namespace tessera
