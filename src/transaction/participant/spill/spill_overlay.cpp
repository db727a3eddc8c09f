#include "transaction/participant/spill/spill_overlay.h"

#include <algorithm>
#include <vector>

#include "transaction/participant/spill/spill_scan.h"
#include "transaction/participant/state/row_write_codec.h"

namespace tessera {
namespace {

class SpillOverlay {
 public:
  SpillOverlay(RequestContext& context, const RequestTarget& target, RelationId relation_id)
      : context_(context), target_(target), relation_id_(relation_id) {}

  Task<std::optional<std::string>> read_rows(KeyRange range, size_t max_row_count, RowBuffer& rows);

 private:
  struct Write {
    std::string key;
    // Empty for a deletion.
    std::optional<std::string> value;
    // RowEntry::Deletion::kAfterSnapshot.
    bool keeps_old_row = false;
  };
  // The writes of one spill, in key order.
  struct Layer {
    bool is_own = false;
    std::vector<Write> writes;
  };

  // The own one is last.
  [[nodiscard]] SpillSet::SpillIds list_visible_spills() const;
  // Reads the spill's pending versions, or else its other rows.
  Task<> read_layer(SpillId id, bool is_pending, size_t max_row_count);
  // Leaves the keys from `end_key` on to the next read.
  void shorten_range(std::string_view end_key);
  [[nodiscard]] RowBuffer apply_layer(const Layer& layer, const RowBuffer& old_rows) const;

  RequestContext& context_;
  const RequestTarget& target_;
  RelationId relation_id_;
  KeyRange range_;
  bool is_shortened_ = false;
  std::vector<Layer> layers_;
};

// The spills are read before the relation, which has all rows of a spill that has been dropped.
Task<std::optional<std::string>> SpillOverlay::read_rows(KeyRange range, size_t max_row_count,
                                                         RowBuffer& rows) {
  range_ = std::move(range);
  // The store returns the pending versions of committed spills.
  if (target_.transaction && target_.transaction->spill)
    co_await read_layer(target_.transaction->spill->id, /*is_pending=*/true, max_row_count);
  for (const SpillId id : list_visible_spills())
    co_await read_layer(id, /*is_pending=*/false, max_row_count);
  RowBuffer merged_rows;
  const std::optional<std::string> remainder = co_await target_.primary->read_stored_rows(
      relation_id_, range_, context_.get_snapshot(), max_row_count, merged_rows);
  context_.check_target(target_);
  if (remainder) shorten_range(*remainder);
  for (const Layer& layer : layers_) merged_rows = apply_layer(layer, merged_rows);
  for (size_t index = 0; index < merged_rows.get_row_count(); ++index) {
    rows.append_row(merged_rows.get_key(index), merged_rows.get_value(index));
  }
  co_return is_shortened_ ? std::optional(range_.end) : std::nullopt;
}

SpillSet::SpillIds SpillOverlay::list_visible_spills() const {
  SpillSet::SpillIds ids;
  for (const auto& [id, spill] : target_.primary->get_spills().get_spills()) {
    if (spill.is_committed() && spill.commit_timestamp <= context_.get_snapshot())
      ids.push_back(id);
  }
  if (target_.transaction && target_.transaction->spill)
    ids.push_back(target_.transaction->spill->id);
  return ids;
}

Task<> SpillOverlay::read_layer(SpillId id, bool is_pending, size_t max_row_count) {
  ShardParticipant& primary = *target_.primary;
  const Spill* spill = primary.get_spills().find_spill(id);
  std::optional<KeyRange> written_range =
      spill == nullptr ? std::nullopt : spill->find_written_range(relation_id_, range_);
  if (!written_range) co_return;
  const Spill::Relation& relation = spill->relations.at(relation_id_);
  if (is_pending ? !relation.has_pending_versions : !relation.has_spilled_rows) co_return;
  if (written_range->start > range_.start) co_return shorten_range(written_range->start);

  written_range->is_single_key = range_.is_single_key;
  SpillScan scan = co_await (is_pending ? scan_pending_rows : scan_spill)(
      primary, id, relation_id_, *written_range, max_row_count);
  context_.check_target(target_);
  spill = primary.get_spills().find_spill(id);
  if (spill == nullptr) co_return;
  shorten_range(scan.end_key);

  Layer& layer = layers_.emplace_back(Layer{.is_own = !spill->is_committed()});
  const UndoneLevels& undone_levels =
      layer.is_own ? target_.transaction->spill->undone_levels : spill->undone_levels;
  const auto is_visible = [&](const proto::UncommittedWrite& write) {
    return !layer.is_own || write.command_id() < context_.request.command_id();
  };
  for (proto::SpilledRow& row : scan.rows) {
    remove_undone_changes(row, undone_levels);
    const auto write = std::find_if(row.writes().rbegin(), row.writes().rend(), is_visible);
    if (write == row.writes().rend()) continue;
    const bool uses_snapshot_value =
        layer.is_own && write->has_snapshot_value() && context_.is_repeatable_read();
    layer.writes.push_back(
        {.key = row.key(),
         .value = uses_snapshot_value ? write->snapshot_value()
                                      : std::optional<std::string>(get_written_value(*write)),
         .keeps_old_row = layer.is_own && static_cast<RowEntry::Deletion>(row.prior_deletion()) ==
                                              RowEntry::Deletion::kAfterSnapshot});
  }
}

void SpillOverlay::shorten_range(std::string_view end_key) {
  if (range_.is_single_key || (!range_.end.empty() && range_.end <= end_key)) return;
  range_.end = end_key;
  is_shortened_ = true;
}

RowBuffer SpillOverlay::apply_layer(const Layer& layer, const RowBuffer& old_rows) const {
  RowBuffer rows;
  size_t old_index = 0;
  const auto has_old_row = [&] { return old_index < old_rows.get_row_count(); };
  const auto copy_old_row = [&] {
    rows.append_row(old_rows.get_key(old_index), old_rows.get_value(old_index));
    ++old_index;
  };
  for (const auto& [key, value, keeps_old_row] : layer.writes) {
    if (!range_.contains_key(key)) break;
    if (layer.is_own &&
        target_.primary->get_locks().is_row_held_by(*target_.transaction, {relation_id_, key})) {
      continue;
    }
    while (has_old_row() && old_rows.get_key(old_index) < key) copy_old_row();
    if (has_old_row() && old_rows.get_key(old_index) == key) {
      if (keeps_old_row) rows.append_row(key, old_rows.get_value(old_index));
      ++old_index;
    }
    if (value) rows.append_row(key, *value);
  }
  while (has_old_row()) copy_old_row();
  return rows;
}

}  // namespace

Task<std::optional<std::string>> read_with_spills(RequestContext& context,
                                                  const RequestTarget& target,
                                                  RelationId relation_id, const KeyRange& range,
                                                  size_t max_row_count, RowBuffer& rows) {
  SpillOverlay overlay(context, target, relation_id);
  co_return co_await overlay.read_rows(range, max_row_count, rows);
}

}  // namespace tessera
