#pragma once

#include <algorithm>
#include <cstddef>
#include <deque>
#include <span>
#include <vector>

#include "common/ids.h"
#include "replication/log/log_entry.h"
#include "replication/log/membership.h"
#include "replication/replication.pb.h"

namespace tessera {

// The memory that the ShardLogs of one event loop use.
struct LogMemoryUsage {
  size_t unapplied_byte_count = 0;
  size_t applied_byte_count = 0;
  // The part of `applied_byte_count` that was kept for CatchUpTrackers at the last tick.
  size_t pinned_byte_count = 0;
};

// The entries of one replica that are in memory: those after the base.
// Invariant: base index <= applied index <= last index.
class ShardLog {
 public:
  explicit ShardLog(LogMemoryUsage& usage) : usage_(usage) {}

  [[nodiscard]] LogIndex get_base_index() const { return base_index_; }
  [[nodiscard]] LogIndex get_applied_index() const { return applied_index_; }
  [[nodiscard]] LogIndex get_last_index() const { return last_index_; }
  [[nodiscard]] Epoch get_last_epoch() const { return last_epoch_; }
  // `index` is between the base index and the last index.
  [[nodiscard]] Epoch get_epoch(LogIndex index) const {
    if (index >= last_epoch_index_) return last_epoch_;
    return index == base_index_ ? base_epoch_ : get_entry(index).epoch;
  }
  [[nodiscard]] bool contains_entry(LogIndex index, Epoch epoch) const {
    return index >= base_index_ && index <= get_last_index() && get_epoch(index) == epoch;
  }
  // The reference stays valid until the entry is removed.
  [[nodiscard]] const LogEntry& get_entry(LogIndex index) const {
    return entries_[index - base_index_ - 1];
  }
  [[nodiscard]] size_t get_applied_byte_count() const { return applied_byte_count_; }
  // Returns the average size of the last few hundred entries. Never 0.
  [[nodiscard]] size_t get_average_entry_size() const {
    return std::max<size_t>(1, recent_byte_count_ / kAveragedEntryCount);
  }

  // Returns the membership in effect at `index`. It is empty before the first entry.
  [[nodiscard]] const Membership& get_membership(LogIndex index) const;
  [[nodiscard]] const Membership& get_latest_membership() const {
    return get_membership(get_last_index());
  }
  [[nodiscard]] MemberList get_members(LogIndex index) const {
    return get_membership(index).members;
  }
  [[nodiscard]] MemberList get_latest_members() const { return get_members(get_last_index()); }
  // Returns the index of the last membership entry, or the base index.
  [[nodiscard]] LogIndex get_membership_index() const;
  [[nodiscard]] proto::LogBase describe_applied_entry() const;

  void append_entry(LogEntry entry);
  // Removes the entries from `index` on, none of which is applied.
  void truncate_entries(LogIndex index);
  void mark_next_entry_applied();
  // Removes the entries up to `index`, all of which are applied.
  void trim_entries(LogIndex index);
  // Makes `base` the base and the last applied entry. Later entries are kept if `base` is one of
  // the entries from the applied index on.
  void install_base(const proto::LogBase& base);

  // Adds the entries from `first_index` on to `entries`, until `max_byte_count` is reached, and
  // returns their size.
  size_t list_entries(LogIndex first_index, size_t max_byte_count, EntryList& entries) const;

 private:
  static constexpr size_t kAveragedEntryCount = 256;

  struct MembershipChange {
    LogIndex index = 0;
    Membership membership;
  };

  // Sets the three `last_` members from the base and `entries_`.
  void update_last_entry();

  LogMemoryUsage& usage_;
  LogIndex base_index_ = 0;
  Epoch base_epoch_ = 0;
  LogIndex applied_index_ = 0;
  LogIndex last_index_ = 0;
  // The entries from `last_epoch_index_` on have `last_epoch_`, so an append reads no old entry.
  LogIndex last_epoch_index_ = 0;
  Epoch last_epoch_ = 0;
  size_t applied_byte_count_ = 0;
  // An exponential moving sum.
  size_t recent_byte_count_ = 0;
  std::deque<LogEntry> entries_;
  // Of the membership entries in `entries_`, ascending.
  std::vector<MembershipChange> memberships_;
  Membership base_membership_;
};

}  // namespace tessera
