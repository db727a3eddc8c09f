#include "coordinator/logical/published_table.h"

#include "catalog/partition_tables.h"
#include "catalog/publications.h"
#include "coordinator/logical/publication_ddl.h"
#include "coordinator/logical/published_subsets.h"

namespace tessera {
namespace {

// An update never changes the primary key, because that is a deletion and an insertion.
bool is_identified_by_old_row(const RelationDescriptor& table,
                              const std::vector<uint32_t>& identity_columns) {
  return table.primary_key.empty() || identity_columns != table.primary_key;
}

// Returns the members of `publication` that are `table` or its partitions.
std::map<uint32_t, PublishedSubset> list_members(const RelationDescriptor& publication,
                                                 const RelationDescriptor& table) {
  std::map<uint32_t, PublishedSubset> members;
  for (const uint32_t oid : publication.get_definition<PublicationDefinition>().table_oids) {
    if (table.contains_table(oid)) members.emplace(oid, get_published_subset(publication, oid));
  }
  return members;
}

}  // namespace

bool StreamTarget::includes_row(std::string_view stored_row, EvaluationContext& context) const {
  const Row row = decode_stored_row(*table, stored_row);
  return std::ranges::any_of(row_filters, [&](const ExpressionPtr& filter) {
    return evaluate_condition(filter, row, context);
  });
}

bool PublishedTable::needs_old_rows() const {
  const auto has_other_identity = [](const Partition& partition) {
    return partition.properties.replica_identity != static_cast<char>(ReplicaIdentity::kDefault);
  };
  const auto has_subset = [&](const RequestedPublication& publication) {
    return std::ranges::any_of(
        publication.entry->get_definition<PublicationDefinition>().subsets,
        [&](const auto& entry) { return table_->contains_table(entry.first); });
  };
  return is_identified_by_old_row(*table_, list_identity_columns(*table_)) ||
         std::ranges::any_of(table_->partitioning.get_tree().partitions, has_other_identity) ||
         std::ranges::any_of(publications_, has_subset);
}

bool PublishedTable::has_same_targets(const PublishedTable& other) const {
  const auto get_rules = [&](const RequestedPublication& publication) {
    const auto& definition = publication.entry->get_definition<PublicationDefinition>();
    return std::tuple(publication.exists, definition.has_all_tables,
                      table_->partitioning && definition.publishes_via_root,
                      list_members(*publication.entry, *table_));
  };
  return std::ranges::equal(publications_, other.publications_, {}, get_rules, get_rules);
}

uint32_t PublishedTable::find_target_oid(uint32_t oid) const {
  uint32_t highest_oid = 0;
  for (const RequestedPublication& publication : publications_) {
    if (!publication.exists) continue;
    const uint32_t published_oid = find_published_oid(*publication.entry, *table_, oid);
    if (published_oid != 0 && published_oid != highest_oid &&
        (highest_oid == 0 || table_->partitioning.is_within(highest_oid, published_oid)))
      highest_oid = published_oid;
  }
  return highest_oid;
}

StreamTargetPtr PublishedTable::create_target(uint32_t target_oid) const {
  StreamTarget target{.table = target_oid == table_->oid ? table_
                                                         : project_partition(table_, target_oid)};
  const RelationDescriptor& table = *target.table;
  std::optional<std::vector<uint32_t>> columns;
  bool has_all_rows = false;
  for (const auto& [name, entry, exists] : publications_) {
    if (!exists || find_published_oid(*entry, table, target_oid) != target_oid ||
        (table.is_partitioned() &&
         !entry->get_definition<PublicationDefinition>().publishes_via_root))
      continue;
    target.columns = list_published_columns(*entry, table);
    if (std::exchange(columns, target.columns).value_or(target.columns) != target.columns) {
      throw SqlError(
          SqlState::kFeatureNotSupported,
          R"(cannot use different column lists for table "{}.{}" in different publications)",
          table.schema, table.name);
    }
    const std::string& filter = get_published_subset(*entry, target_oid).row_filter;
    has_all_rows |= filter.empty();
    if (!has_all_rows) target.row_filters.push_back(bind_stored_filter(session_, table, filter));
  }
  if (!columns) return nullptr;
  if (has_all_rows) target.row_filters.clear();
  target.sends_old_rows = is_identified_by_old_row(table, list_identity_columns(table, *columns));
  return std::make_shared<StreamTarget>(std::move(target));
}

const StreamTargetPtr& PublishedTable::find_target(uint32_t oid) {
  if (const auto found = targets_.find(oid); found != targets_.end()) return found->second;
  const uint32_t target_oid = find_target_oid(oid);
  StreamTargetPtr target;
  if (target_oid != 0) target = target_oid == oid ? create_target(oid) : find_target(target_oid);
  for (const auto& [name, entry, exists] : publications_) {
    if (exists || (target && target->row_filters.empty()) ||
        find_published_oid(*entry, *table_, oid) == 0)
      continue;
    throw make_undefined_publication_error(name).with_detail(
        fmt::format(R"(It did not exist when table "{}" was changed.)", table_->name));
  }
  return targets_[oid] = std::move(target);
}

const StreamTargetPtr& PublishedTable::find_row_target(std::string_view row_key) {
  static const StreamTargetPtr kNoTarget;
  if (!table_->partitioning) return find_target(table_->oid);
  // The deletions of RetiredRows have no leaf.
  const Partition* leaf = table_->partitioning.find_leaf(decode_storage_number(row_key));
  return leaf != nullptr ? find_target(leaf->oid) : kNoTarget;
}

}  // namespace tessera
