#include "sql/executor/index/index_writer.h"

#include <algorithm>
#include <utility>

#include "sql/executor/computation_step.h"
#include "sql/executor/dml/constraints.h"
#include "sql/executor/index/posting_lists.h"
#include "sql/executor/restrictions.h"

namespace tessera {
namespace {

// Assigns an empty `result` if `index` is delete-only and its expressions reject the row: its build
// can have failed for that very row, which then has no entry.
template <typename Result, typename Function>
void compute_entries(const BoundIndex& index, Result& result, const Function& compute_result) {
  try {
    compute_result();
  } catch (const SqlError& error) {
    const std::string code = format_sqlstate(error.sqlstate);
    if (!index.descriptor.is_delete_only() || !(code.starts_with("22") || code.starts_with("23")))
      throw;
    result = {};
  }
}

}  // namespace

using Kind = GlobalEntryOperation::Kind;

Task<> IndexWriter::insert_entries(ShardId shard_id, std::string_view key,
                                   std::span<const Value> row, int64_t ordinal, bool is_new_row) {
  for (const BoundIndex& index : indexes_) {
    if (index.descriptor.is_delete_only() || !index.covers_row(key)) continue;
    if (index.descriptor.is_inverted) {
      co_await replace_tokens(index, shard_id, {}, key, row);
      continue;
    }
    const auto step = [&] { new_entry_.assign_row(index, row, key, context_); };
    co_await ComputationStep(context_, step, index.predicate || has_operations(index.keys));
    if (new_entry_.is_present() && co_await insert_local_entry(index, shard_id, key, is_new_row)) {
      add_global_change(Kind::kInsert, index, shard_id, new_entry_, ordinal);
    }
  }
}

void IndexWriter::record_old_row(std::string_view key, std::span<const Value> row) {
  old_key_ = key;
  for (size_t position = 0; position < indexes_.size(); ++position) {
    const BoundIndex& index = indexes_[position];
    if (index.descriptor.is_inverted) {
      old_tokens_.resize(indexes_.size());
      std::vector<std::string>& tokens = old_tokens_[position];
      tokens.clear();
      if (index.covers_row(key))
        compute_entries(index, tokens, [&] { list_row_tokens(index, row, context_, tokens); });
    } else {
      IndexEntry& entry = old_entries_[position];
      compute_entries(index, entry, [&] { entry.assign_row(index, row, key, context_); });
    }
  }
}

Task<> IndexWriter::update_entries(ShardId shard_id, std::span<const Value> row) {
  // The insertion on the row's new shard writes its entries.
  if (table_.is_hash_distributed() &&
      get_row_shard(table_, row, context_.shard_count) != shard_id) {
    co_return co_await delete_entries(shard_id);
  }
  encode_updated_key(table_, row, old_key_, new_key_);
  for (size_t position = 0; position < indexes_.size(); ++position) {
    const BoundIndex& index = indexes_[position];
    if (index.descriptor.is_inverted) {
      co_await replace_tokens(index, shard_id, old_tokens_[position], new_key_, row);
      continue;
    }
    const IndexEntry& old_entry = old_entries_[position];
    const auto step = [&] {
      compute_entries(index, new_entry_,
                      [&] { new_entry_.assign_row(index, row, new_key_, context_); });
    };
    co_await ComputationStep(context_, step, index.predicate || has_operations(index.keys));
    const bool has_same_key = new_entry_.get_local_key() == old_entry.get_local_key();
    if (has_same_key && new_key_ == old_key_) continue;
    const bool is_deleted =
        old_entry.is_present() && co_await delete_local_entry(index, shard_id, old_entry);
    const bool is_inserted =
        new_entry_.is_present() && co_await insert_local_entry(index, shard_id, new_key_);
    if (has_same_key && is_deleted && is_inserted) continue;
    if (is_deleted) add_global_change(Kind::kDelete, index, shard_id, old_entry);
    if (is_inserted) add_global_change(Kind::kInsert, index, shard_id, new_entry_);
  }
}

Task<> IndexWriter::delete_entries(ShardId shard_id) {
  for (size_t position = 0; position < indexes_.size(); ++position) {
    if (indexes_[position].descriptor.is_inverted)
      co_await replace_tokens(indexes_[position], shard_id, old_tokens_[position], old_key_, {});
    const IndexEntry& entry = old_entries_[position];
    if (entry.is_present() && co_await delete_local_entry(indexes_[position], shard_id, entry)) {
      add_global_change(Kind::kDelete, indexes_[position], shard_id, entry);
    }
  }
}

Task<> IndexWriter::replace_tokens(const BoundIndex& index, ShardId shard_id,
                                   std::span<const std::string> old_tokens, std::string_view key,
                                   std::span<const Value> row) {
  std::vector<std::string> tokens;
  if (!row.empty() && !index.descriptor.is_delete_only() && index.covers_row(key))
    co_await ComputationStep(context_, [&] { list_row_tokens(index, row, context_, tokens); });
  ShardAccess& access = *context_.access;
  const bool has_same_key = key == old_key_;
  for (const std::string& token : old_tokens) {
    if (has_same_key && std::ranges::binary_search(tokens, token)) continue;
    co_await access.overwrite_row(shard_id, index.descriptor.id,
                                  make_single_entry_key(token, old_key_), std::nullopt);
    if (old_tokens.size() > kBatchRowCount) co_await context_.yield_if_needed();
  }
  std::string posting;
  append_posting(key, posting);
  for (const std::string& token : tokens) {
    if (has_same_key && std::ranges::binary_search(old_tokens, token)) continue;
    co_await access.overwrite_row(shard_id, index.descriptor.id, make_single_entry_key(token, key),
                                  posting);
    if (tokens.size() > kBatchRowCount) co_await context_.yield_if_needed();
  }
}

bool IndexWriter::has_global_unique_index() const {
  return std::ranges::any_of(indexes_, [](const BoundIndex& index) {
    return index.is_global && index.descriptor.has_unique_entries();
  });
}

Task<> IndexWriter::report_key_changes(ShardId shard_id, std::span<const Value> row, bool is_update,
                                       int64_t ordinal) {
  const auto report_key = [&](Kind kind, RelationId index_id, const std::string& key, Row texts) {
    GlobalEntryOperation{.kind = kind,
                         .index_id = index_id,
                         .key = key,
                         .row_shard = shard_id,
                         .ordinal = ordinal,
                         .values = std::move(texts),
                         .row_key = is_update ? old_key_ : ""}
        .encode_operation(context_.global_entry_changes);
  };
  const auto format_text = [&](const Value& value, const DataType& type) {
    return Value::from_string(format_value(value, type.id, context_.functions));
  };
  encode_primary_key(table_, row, new_key_);
  if (!table_.primary_key.empty() && (!is_update || new_key_ != old_key_)) {
    Row texts;
    for (const uint32_t index : table_.primary_key)
      texts.push_back(format_text(row[index], table_.columns[index].type));
    if (is_update) report_key(Kind::kFreeKey, table_.id, old_key_, {});
    report_key(Kind::kTakeKey, table_.id, new_key_, std::move(texts));
  }
  for (size_t position = 0; position < indexes_.size(); ++position) {
    const BoundIndex& index = indexes_[position];
    const IndexDescriptor& descriptor = index.descriptor;
    if (index.is_primary_key() || !descriptor.has_unique_entries() || descriptor.is_delete_only())
      continue;
    const auto step = [&] { new_entry_.assign_row(index, row, new_key_ + "-", context_); };
    co_await ComputationStep(context_, step, index.predicate || has_operations(index.keys));
    if (const IndexEntry& old_entry = old_entries_[position]; is_update && old_entry.is_unique()) {
      if (old_entry.get_local_key() == new_entry_.get_local_key()) continue;
      report_key(Kind::kFreeKey, descriptor.id, old_entry.get_local_key(), {});
    }
    if (!new_entry_.is_unique()) continue;
    Row texts;
    for (size_t number = 0; number < index.keys.size(); ++number)
      texts.push_back(format_text(new_entry_.get_values()[number], index.keys[number]->type));
    report_key(Kind::kTakeKey, descriptor.id, new_entry_.get_local_key(), std::move(texts));
  }
}

// Unless a unique index is valid, the entry can be missing or belong to a duplicate of the row. A
// global entry exists exactly if its local entry does.
Task<bool> IndexWriter::delete_local_entry(const BoundIndex& index, ShardId shard_id,
                                           const IndexEntry& entry) {
  if (index.is_primary_key()) co_return true;
  ShardAccess& access = *context_.access;
  const RelationId index_id = index.descriptor.id;
  if (entry.is_unique() &&
      (index.descriptor.state != IndexState::kValid || index.descriptor.has_outdated_entries)) {
    const std::optional<std::string> owner =
        co_await access.lock_newest_row(shard_id, index_id, entry.get_local_key());
    if (owner != old_key_) co_return false;
  }
  if (!entry.is_unique() && entry.is_constrained()) {
    // Another transaction's check of a deferrable constraint must wait for this deletion.
    const GlobalEntryOperation lock =
        make_value_operation(Kind::kLockValues, index, shard_id, entry);
    if (index.is_global) {
      lock.encode_operation(context_.global_entry_changes);
    } else {
      co_await access.lock_newest_row(shard_id, index_id, lock.key);
    }
  }
  co_await access.overwrite_row(shard_id, index_id, entry.get_local_key(), std::nullopt);
  co_return true;
}

Task<bool> IndexWriter::insert_local_entry(const BoundIndex& index, ShardId shard_id,
                                           std::string_view key, bool is_new_row) {
  if (index.descriptor.is_delete_only()) co_return false;
  if (index.is_primary_key()) co_return true;
  if (new_entry_.is_constrained()) require_current_entries(index.descriptor);
  ShardAccess& access = *context_.access;
  const RelationId index_id = index.descriptor.id;
  const std::string& entry_key = new_entry_.get_local_key();
  if (!new_entry_.is_unique()) {
    if (new_entry_.is_constrained()) {
      make_value_operation(Kind::kVerify, index, shard_id, new_entry_)
          .encode_operation(context_.global_entry_changes);
    }
    co_await (is_new_row ? access.insert_absent_row(shard_id, index_id, entry_key, std::string(key))
                         : access.overwrite_row(shard_id, index_id, entry_key, std::string(key)));
    co_return true;
  }
  if (co_await access.insert_row(shard_id, index_id, entry_key, std::string(key))) co_return true;
  if (index.descriptor.state != IndexState::kValid &&
      co_await access.lock_newest_row(shard_id, index_id, entry_key) == key) {
    co_return false;
  }
  access.release_unused_lock(shard_id, index_id, entry_key);
  co_await access.wait_for_entry_owner(shard_id, index_id, entry_key);
  if (co_await access.insert_row(shard_id, index_id, entry_key, std::string(key))) co_return true;
  throw make_unique_violation_error(table_, index, new_entry_.get_values(), context_.functions);
}

GlobalEntryOperation IndexWriter::make_value_operation(Kind kind, const BoundIndex& index,
                                                       ShardId shard_id,
                                                       const IndexEntry& entry) const {
  return {.kind = kind,
          .index_id = index.descriptor.id,
          .entry_shard = index.is_global ? entry.get_global_shard(context_.shard_count) : shard_id,
          .key = entry.make_key_prefix(index.is_global ? kGlobalEntryTag : kLocalEntryTag),
          .values = kind == Kind::kVerify ? entry.get_values() : Row()};
}

void IndexWriter::add_global_change(Kind kind, const BoundIndex& index, ShardId shard_id,
                                    const IndexEntry& entry, int64_t ordinal) {
  if (!entry.has_global_entry(index)) return;
  GlobalEntryOperation{
      .kind = kind,
      .index_id = index.descriptor.id,
      .entry_shard = entry.get_global_shard(context_.shard_count),
      .key = entry.make_global_key(shard_id),
      .row_shard = shard_id,
      .ordinal = ordinal,
      .values = kind == Kind::kInsert && entry.is_unique() ? entry.get_values() : Row()}
      .encode_operation(context_.global_entry_changes);
}

}  // namespace tessera
