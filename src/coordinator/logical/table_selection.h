#pragma once

#include <map>
#include <optional>

#include "changes/change_messages.pb.h"
#include "coordinator/logical/published_table.h"
#include "coordinator/schema/catalog/definition_log.h"

namespace tessera {

// The publications and non-temporary tables of one database at one time, by OID.
using StreamCatalog = std::map<uint32_t, DescriptorPtr>;

// Decides which tables a stream has.
class TableSelector {
 public:
  virtual ~TableSelector() = default;
  // Precedes the first call of find_published_table, and follows each change of a publication.
  virtual void set_publications(const StreamCatalog& catalog) = 0;
  // Returns null to omit the table.
  [[nodiscard]] virtual std::shared_ptr<PublishedTable> find_published_table(
      const DescriptorPtr& table) const = 0;
};

struct SelectedTable {
  DescriptorPtr descriptor;
  std::shared_ptr<PublishedTable> published;
  // An update of one of these becomes a deletion and an insertion. No order of the updates could
  // pass two rows' values to each other without a duplicate.
  std::vector<uint32_t> unique_columns{};
  // The range of the selected writes, as in proto::ChangeFilter.
  uint32_t first_definition_count = 0;
  std::optional<uint32_t> end_definition_count{};
};
using Selection = std::map<RelationId, SelectedTable>;

// Returns nothing if `selector` omits `table`.
std::optional<SelectedTable> select_table(const TableSelector& selector,
                                          const DescriptorPtr& table);
proto::ChangeFilter make_change_filter(const Selection& selection);
// Returns the shards of `selection` and shard 0, which has the catalog, in ascending order.
std::vector<ShardId> list_streamed_shards(const Selection& selection, uint32_t shard_count);

}  // namespace tessera
