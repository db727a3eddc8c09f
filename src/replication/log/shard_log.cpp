#include "replication/log/shard_log.h"

#include "common/check.h"

namespace tessera {

MemberList ShardLog::get_members(LogIndex index) const {
  const auto next = std::ranges::upper_bound(membership_indexes_, index);
  const auto& members =
      next == membership_indexes_.begin() ? base_.members() : get_entry(*(next - 1)).members();
  return {members.data(), static_cast<size_t>(members.size())};
}

LogIndex ShardLog::get_membership_index() const {
  return membership_indexes_.empty() ? base_.index() : membership_indexes_.back();
}

proto::LogBase ShardLog::describe_applied_entry() const {
  proto::LogBase base;
  base.set_index(applied_index_);
  base.set_epoch(get_epoch(applied_index_));
  for (const NodeId member : get_members(applied_index_)) base.add_members(member);
  return base;
}

void ShardLog::append_entry(proto::LogEntry&& entry) {
  const size_t size = get_entry_size(entry);
  usage_.unapplied_byte_count += size;
  recent_byte_count_ = recent_byte_count_ == 0
                           ? size * kAveragedEntryCount
                           : recent_byte_count_ - recent_byte_count_ / kAveragedEntryCount + size;
  if (!entry.members().empty()) membership_indexes_.push_back(get_last_index() + 1);
  entries_.push_back(std::move(entry));
}

void ShardLog::truncate_entries(LogIndex index) {
  TESSERA_CHECK(index > applied_index_, "truncation at index {} with applied index {}", index,
                applied_index_);
  while (get_last_index() >= index) {
    if (!entries_.back().members().empty()) membership_indexes_.pop_back();
    usage_.unapplied_byte_count -= get_entry_size(entries_.back());
    entries_.pop_back();
  }
}

void ShardLog::mark_next_entry_applied() {
  const size_t size = get_entry_size(get_entry(++applied_index_));
  usage_.unapplied_byte_count -= size;
  usage_.applied_byte_count += size;
  applied_byte_count_ += size;
}

void ShardLog::trim_entries(LogIndex index) {
  while (base_.index() < index) {
    const proto::LogEntry& entry = entries_.front();
    if (!entry.members().empty()) {
      *base_.mutable_members() = entry.members();
      membership_indexes_.erase(membership_indexes_.begin());
    }
    base_.set_index(base_.index() + 1);
    base_.set_epoch(entry.epoch());
    usage_.applied_byte_count -= get_entry_size(entry);
    applied_byte_count_ -= get_entry_size(entry);
    entries_.pop_front();
  }
}

void ShardLog::install_base(const proto::LogBase& base) {
  if (base.index() >= applied_index_ && contains_entry(base.index(), base.epoch())) {
    while (applied_index_ < base.index()) mark_next_entry_applied();
  } else {
    truncate_entries(applied_index_ + 1);
  }
  trim_entries(applied_index_);
  base_ = base;
  applied_index_ = base.index();
}

size_t ShardLog::lend_entries(LogIndex first_index, size_t max_byte_count, EntryList& entries) {
  size_t byte_count = 0;
  for (size_t offset = first_index - base_.index() - 1;
       offset < entries_.size() && byte_count < max_byte_count; ++offset) {
    entries.UnsafeArenaAddAllocated(&entries_[offset]);
    byte_count += get_entry_size(entries_[offset]);
  }
  return byte_count;
}

void ShardLog::reclaim_entries(EntryList& entries) {
  while (!entries.empty()) static_cast<void>(entries.UnsafeArenaReleaseLast());
}

}  // namespace tessera
