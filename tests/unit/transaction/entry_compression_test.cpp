#include "transaction/participant/bulk/entry_compression.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <random>

namespace tessera {
namespace {

proto::ShardEntry make_load_entry(const std::string& rows) {
  proto::ShardEntry entry;
  entry.set_kind(proto::ShardEntry::LOAD);
  entry.add_loaded_rows()->set_rows(rows);
  return entry;
}

TEST(EntryCompression, RestoresTheEntry) {
  std::string rows;
  for (int64_t id = 0; id < 1000; ++id) rows += fmt::format("mobile entry, ticket {}", id * 7919);
  const proto::ShardEntry entry = make_load_entry(rows);
  proto::ShardEntry logged_entry;
  ASSERT_TRUE(logged_entry.ParseFromString(serialize_bulk_entry(entry)));
  ASSERT_EQ(logged_entry.kind(), proto::ShardEntry::COMPRESSED);
  EXPECT_LT(logged_entry.ByteSizeLong(), rows.size() / 2);
  EXPECT_EQ(decompress_entry(logged_entry), entry.SerializeAsString());
}

TEST(EntryCompression, SkipsSmallRandomAndConstantEntries) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::string random_bytes(10'000, '\0');
  for (char& byte : random_bytes) byte = static_cast<char>(random());
  for (const std::string& rows : {std::string("row"), random_bytes, std::string(10'000, 'x')}) {
    const proto::ShardEntry entry = make_load_entry(rows);
    EXPECT_EQ(serialize_bulk_entry(entry), entry.SerializeAsString());
  }
}

}  // namespace
}  // namespace tessera
