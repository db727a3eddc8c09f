#include "transaction/participant/primary_table.h"

#include <algorithm>

namespace tessera {

PrimaryTable::PrimaryTable(const ShardEnvironment& environment, const Primaries& primaries)
    : environment_(environment), generation_(environment.shard_generation) {
  entries_.reserve(primaries.size());
  for (const auto& [shard_id, primary] : primaries) {
    indexes_.resize(shard_id, kNoIndex);
    indexes_.push_back(entries_.size());
    entries_.push_back({primary, primary->get_epoch(), !primary->get_spills().is_empty()});
    shard_ids_.push_back(shard_id);
    epochs_.push_back(entries_.back().epoch);
    has_spills_ |= entries_.back().has_spills;
  }
}

bool PrimaryTable::has_relation(RelationVersion relation, Timestamp snapshot) {
  const auto [position, is_new] = relations_.try_emplace(relation.relation_id);
  std::optional<ShardState::Relation>& common = position->second;
  if (is_new) common = find_common_relation(relation.relation_id);
  return common && is_version_accepted(common->version, relation.version) &&
         snapshot >= common->creation_timestamp;
}

std::optional<ShardState::Relation> PrimaryTable::find_common_relation(RelationId id) const {
  std::optional<ShardState::Relation> common;
  for (const Entry& entry : entries_) {
    const ShardState::Relation relation = entry.primary->get_relation(id);
    if (common && common->version != relation.version) return std::nullopt;
    if (!common || relation.creation_timestamp > common->creation_timestamp) common = relation;
  }
  return common;
}

}  // namespace tessera
