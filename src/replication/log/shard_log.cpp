#include "replication/log/shard_log.h"

#include <utility>

#include "common/check.h"

namespace tessera {

const Membership& ShardLog::get_membership(LogIndex index) const {
  const auto next = std::ranges::upper_bound(memberships_, index, {}, &MembershipChange::index);
  return next == memberships_.begin() ? base_membership_ : std::prev(next)->membership;
}

LogIndex ShardLog::get_membership_index() const {
  return memberships_.empty() ? base_index_ : memberships_.back().index;
}

proto::LogBase ShardLog::describe_applied_entry() const {
  proto::LogBase base;
  base.set_index(applied_index_);
  base.set_epoch(get_epoch(applied_index_));
  get_membership(applied_index_).write_message(base);
  return base;
}

void ShardLog::append_entry(LogEntry entry) {
  const size_t size = get_entry_size(entry);
  usage_.unapplied_byte_count += size;
  recent_byte_count_ = recent_byte_count_ == 0
                           ? size * kAveragedEntryCount
                           : recent_byte_count_ - recent_byte_count_ / kAveragedEntryCount + size;
  ++last_index_;
  if (std::exchange(last_epoch_, entry.epoch) != entry.epoch) last_epoch_index_ = last_index_;
  if (entry.is_membership) {
    memberships_.push_back({last_index_, Membership::read_message(make_entry_message(entry))});
  }
  entries_.push_back(std::move(entry));
}

void ShardLog::update_last_entry() {
  last_epoch_index_ = last_index_ = base_index_ + entries_.size();
  last_epoch_ = entries_.empty() ? base_epoch_ : entries_.back().epoch;
}

void ShardLog::truncate_entries(LogIndex index) {
  TESSERA_CHECK(index > applied_index_, "truncation at index {} with applied index {}", index,
                applied_index_);
  while (get_last_index() >= index) {
    if (entries_.back().is_membership) memberships_.pop_back();
    usage_.unapplied_byte_count -= get_entry_size(entries_.back());
    entries_.pop_back();
    update_last_entry();
  }
}

void ShardLog::mark_next_entry_applied() {
  const size_t size = get_entry_size(get_entry(++applied_index_));
  usage_.unapplied_byte_count -= size;
  usage_.applied_byte_count += size;
  applied_byte_count_ += size;
}

void ShardLog::trim_entries(LogIndex index) {
  while (base_index_ < index) {
    const LogEntry& entry = entries_.front();
    if (entry.is_membership) {
      base_membership_ = std::move(memberships_.front().membership);
      memberships_.erase(memberships_.begin());
    }
    ++base_index_;
    base_epoch_ = entry.epoch;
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
  applied_index_ = base_index_ = base.index();
  base_epoch_ = base.epoch();
  base_membership_ = Membership::read_message(base);
  update_last_entry();
}

size_t ShardLog::list_entries(LogIndex first_index, size_t max_byte_count,
                              EntryList& entries) const {
  size_t byte_count = 0;
  for (LogIndex index = first_index; index <= last_index_ && byte_count < max_byte_count; ++index)
    byte_count += get_entry_size(entries.emplace_back(get_entry(index).get_view()));
  return byte_count;
}

}  // namespace tessera
