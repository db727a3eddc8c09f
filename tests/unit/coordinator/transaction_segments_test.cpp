#include "coordinator/logical/transaction_segments.h"

#include <gtest/gtest.h>

#include "catalog/publications.h"

namespace tessera {
namespace {

DescriptorPtr make_sales_publication(uint32_t oid, PublicationDefinition definition) {
  RelationDescriptor publication;
  publication.oid = oid;
  publication.name = "sales";
  publication.kind = RelationKind::kPublication;
  publication.definition = std::move(definition);
  return std::make_shared<RelationDescriptor>(std::move(publication));
}

TEST(InferredDefinitionChanges, DroppedPublicationGetsTheTablesOfItsReplacement) {
  RelationDescriptor table;
  table.oid = 7;
  table.kind = RelationKind::kTable;
  for (const PublicationDefinition& definition : {PublicationDefinition{.table_oids = {table.oid}},
                                                  PublicationDefinition{.has_all_tables = true}}) {
    const std::vector<DefinitionChange> changes = infer_definition_changes(
        {{1, make_sales_publication(1, {})}}, {{2, make_sales_publication(2, definition)}});
    const DefinitionChange& change = changes.front();
    ASSERT_EQ(change.oid, 1);
    EXPECT_EQ(change.number, 0);
    EXPECT_TRUE(is_table_published(*change.entry, table));
  }
}

}  // namespace
}  // namespace tessera
