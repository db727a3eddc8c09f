#include "coordinator/subscriptions/pending_rows.h"

#include <algorithm>
#include <map>

namespace tessera {

RowImage make_row_image(const std::vector<SourceValue>& values) {
  RowImage image;
  image.reserve(values.size());
  for (const SourceValue& value : values) image.push_back(&value);
  return image;
}

PendingRows::RowEffect& PendingRows::get_effect(const std::vector<SourceValue>& row) {
  if (table_.get_key_columns().empty()) return effects_.emplace_back();
  std::string key;
  for (const uint32_t index : table_.get_key_columns()) key.append(row[index].text).push_back('\0');
  RowEffect*& effect = effects_by_key_[key];
  if (effect == nullptr) effect = &effects_.emplace_back();
  return *effect;
}

void PendingRows::add_deletion(RowEffect& effect, const std::vector<SourceValue>& row) {
  if (effect.insertion.empty()) effect.deletion = make_row_image(row);
  effect.insertion.clear();
  effect.update.clear();
}

// A change that contradicts the pending ones is refused, so that its own statement finds the
// conflict.
bool PendingRows::try_add_change(const SourceChange& change) {
  const auto can_insert = [](const RowEffect& effect) {
    return effect.insertion.empty() && effect.update.empty();
  };
  const std::vector<uint32_t>& key_columns = table_.get_key_columns();
  if (change.get_identity_row().empty() ||
      (key_columns.empty() && change.kind != SourceChange::Kind::kInsert))
    return false;
  RowEffect& effect = get_effect(change.get_identity_row());
  RowImage new_row = make_row_image(change.new_row);
  if (change.kind == SourceChange::Kind::kInsert) {
    if (!can_insert(effect)) return false;
    effect.insertion = std::move(new_row);
    return true;
  }
  if (effect.is_deleted()) return false;
  RowImage& pending_row = effect.insertion.empty() ? effect.update : effect.insertion;
  // With a full identity the key is local, and the publisher can have two rows with its value.
  if (table_.get_source()->has_full_identity && !pending_row.empty() &&
      !std::ranges::equal(pending_row, change.old_row, {},
                          [](const SourceValue* value) -> auto& { return *value; }))
    return false;
  if (change.kind == SourceChange::Kind::kDelete) {
    add_deletion(effect, change.old_row);
    return true;
  }
  for (size_t index = 0; index < pending_row.size(); ++index) {
    if (new_row[index]->kind == SourceValue::Kind::kUnchanged) new_row[index] = pending_row[index];
  }
  RowEffect& new_effect = change.old_row.empty() ? effect : get_effect(change.new_row);
  if (&new_effect == &effect) {
    pending_row = std::move(new_row);
    return true;
  }
  if (!table_.can_replace_row(new_row) || !can_insert(new_effect)) return false;
  add_deletion(effect, change.old_row);
  new_effect.insertion = std::move(new_row);
  return true;
}

Task<> PendingRows::write_rows() {
  std::vector<const RowImage*> deletions;
  // By the indexes of the unchanged columns.
  std::map<std::vector<size_t>, std::vector<const RowImage*>> updates;
  std::vector<const RowImage*> insertions;
  for (const RowEffect& effect : effects_) {
    if (!effect.deletion.empty()) deletions.push_back(&effect.deletion);
    if (!effect.insertion.empty()) insertions.push_back(&effect.insertion);
    if (effect.update.empty()) continue;
    std::vector<size_t> unchanged_columns;
    for (size_t index = 0; index < effect.update.size(); ++index) {
      if (effect.update[index]->kind == SourceValue::Kind::kUnchanged)
        unchanged_columns.push_back(index);
    }
    updates[unchanged_columns].push_back(&effect.update);
  }
  co_await table_.delete_rows(deletions);
  for (const auto& [unchanged_columns, rows] : updates) co_await table_.update_rows(rows);
  co_await table_.insert_rows(insertions);
  effects_.clear();
  effects_by_key_.clear();
}

}  // namespace tessera
