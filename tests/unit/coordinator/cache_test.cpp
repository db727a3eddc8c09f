#include <gtest/gtest.h>

#include "coordinator/execution/plan_cache.h"
#include "coordinator/schema/catalog/descriptor_cache.h"

namespace tessera {
namespace {

constexpr uint64_t kGeneration = 1;

// Looks `text` up as a session does, and returns whether it was cached.
bool run_statement(PlanCache& cache, const std::string& text, std::span<const uint32_t> oids = {},
                   uint64_t generation = kGeneration) {
  if (cache.find_statement({text, oids}, generation)) return true;
  if (!cache.record_miss({text, oids})) return false;
  cache.insert_statement({text, oids}, generation,
                         std::make_shared<CompiledStatement>(std::make_shared<ParsedText>(text)));
  return false;
}

TEST(PlanCache, DistinguishesParameterTypesAndGenerations) {
  PlanCache cache;
  const uint32_t oids[] = {20};
  EXPECT_FALSE(run_statement(cache, "SELECT $1"));
  EXPECT_FALSE(run_statement(cache, "SELECT $1"));
  EXPECT_TRUE(run_statement(cache, "SELECT $1"));
  EXPECT_FALSE(run_statement(cache, "SELECT $1", oids));
  EXPECT_FALSE(run_statement(cache, "SELECT $1", {}, kGeneration + 1));
}

TEST(PlanCache, EvictsOnlyForRepeatedStatements) {
  PlanCache cache(100 * PlanCache::kEntryWeight);
  run_statement(cache, "hot");
  run_statement(cache, "hot");
  for (int index = 0; index < 10000; ++index) run_statement(cache, std::to_string(index));
  EXPECT_TRUE(run_statement(cache, "hot"));
  for (int index = 0; index < 400; ++index) run_statement(cache, std::to_string(index / 2));
  EXPECT_FALSE(run_statement(cache, "hot"));
  EXPECT_TRUE(run_statement(cache, "199"));
}

DescriptorPtr make_descriptor(RelationId id) {
  return std::make_shared<RelationDescriptor>(
      RelationDescriptor{.id = id, .version = 1, .name = "orders", .oid = 20000});
}

CatalogKey make_key() { return {0, "public", "orders"}; }

TEST(DescriptorCache, DropsAReadThatOverlappedAnInvalidation) {
  DescriptorCache cache;
  const uint64_t generation = cache.get_generation();
  cache.invalidate_key(make_key());
  cache.store_entry(make_key(), {make_descriptor(1)}, generation);
  EXPECT_EQ(cache.find_entry(make_key()), nullptr);
}

TEST(DescriptorCache, StoresAndInvalidatesTheNameAndTheOid) {
  DescriptorCache cache;
  const DescriptorPtr descriptor = make_descriptor(1);
  cache.store_entry(make_key(), {descriptor}, cache.get_generation());
  ASSERT_NE(cache.find_entry(get_oid_key(*descriptor)), nullptr);
  cache.invalidate_descriptor(descriptor);
  EXPECT_EQ(cache.find_entry(make_key()), nullptr);
  EXPECT_EQ(cache.find_entry(get_oid_key(*descriptor)), nullptr);
}

TEST(DescriptorCache, KeepsTheReplacementOfAStaleDescriptor) {
  DescriptorCache cache;
  cache.store_entry(make_key(), {make_descriptor(1)}, cache.get_generation());
  const uint64_t first_generation = cache.get_generation();
  cache.store_entry(make_key(), {make_descriptor(2)}, first_generation);
  EXPECT_NE(cache.get_generation(), first_generation);
  cache.invalidate_descriptor(make_descriptor(1));
  EXPECT_TRUE(is_same_version(cache.find_entry(make_key())->descriptor, make_descriptor(2)));
}

}  // namespace
}  // namespace tessera
