#include "transaction/participant/shard_set.h"

namespace tessera {

class ShardSet::StateMachine final : public ShardStateMachine {
 public:
  StateMachine(ShardSet& shards, ShardId shard_id, Replica& replica)
      : shards_(shards), replica_(replica), state_(shards.environment_, shard_id) {
    shards.replicas_[shard_id] = &replica;
  }
  StateMachine(const StateMachine&) = delete;
  StateMachine& operator=(const StateMachine&) = delete;
  ~StateMachine() override {
    shards_.set_primary(state_.get_shard_id(), nullptr);
    const auto entry = shards_.replicas_.find(state_.get_shard_id());
    if (entry != shards_.replicas_.end() && entry->second == &replica_)
      shards_.replicas_.erase(entry);
  }

  void apply_entry(LogIndex index, Epoch /*epoch*/, std::string_view payload) override {
    state_.apply_entry(index, payload);
    update_max_id_block();
    if (primary_) primary_->report_applied(index);
  }

  void record_data_loss(uint64_t lost_id_block) override { state_.record_data_loss(lost_id_block); }

  std::string save_state() override { return state_.save_state(); }
  [[nodiscard]] size_t get_transient_state_size() const override {
    return state_.count_prepared_bytes();
  }

  void restore_state(std::string_view state) override {
    state_.restore_state(state);
    update_max_id_block();
  }

  void start_primary(Epoch epoch) override {
    primary_ = std::make_shared<ShardParticipant>(shards_.environment_, state_, replica_, epoch);
    primary_->get_migration().restore_transactions();
    shards_.set_primary(state_.get_shard_id(), primary_);
    shards_.environment_.store.pace_cache_fills();
    primary_->get_spill_merger().release_inherited_spills();
    if (!state_.get_prepared_transactions().empty()) shards_.recovery_queue_.notify_all();
  }

  void stop_primary() override {
    if (primary_->get_migration().is_logged()) record_migration();
    shards_.set_primary(state_.get_shard_id(), nullptr);
    std::erase_if(stopped_primaries_, [](const auto& primary) { return primary.expired(); });
    stopped_primaries_.push_back(primary_);
    std::exchange(primary_, nullptr)->stop_primary();
  }

  std::optional<TimePoint> find_oldest_transaction_start(bool allows_migration) override {
    if (allows_migration) primary_->get_migration().record_demand();
    return primary_->find_oldest_transaction_start(allows_migration);
  }
  void set_draining(bool is_draining) override { primary_->set_draining(is_draining); }
  void refuse_older_transactions() override { primary_->refuse_older_transactions(); }
  void try_migrate_transactions() override { primary_->get_migration().try_log_transactions(); }
  bool is_drained() override { return primary_->is_drained(); }
  void abort_unprepared_transactions(bool keeps_session_locks) override {
    primary_->abort_unprepared_transactions(keeps_session_locks);
  }

  Task<> detach_readers() override {
    ShardEnvironment& environment = shards_.environment_;
    std::vector<std::shared_ptr<ShardParticipant>> primaries;
    for (const auto& stopped : std::exchange(stopped_primaries_, {})) {
      if (auto primary = stopped.lock()) primaries.push_back(std::move(primary));
    }
    if (primaries.empty()) co_return;
    co_await environment.store.limit_buffered_writes(state_.get_shard_id(), /*min_share=*/0);
    const auto rows = environment.store.create_shard_snapshot(state_.get_shard_id());
    for (const auto& primary : primaries) primary->detach_from_replica(rows);
    for (const auto& primary : primaries) {
      while (primary->store_read_count > 0) co_await environment.loop.sleep_for(1ms);
    }
  }

 private:
  void record_migration() {
    Migration migration{.deadline = shards_.environment_.loop.get_time() + kAdoptionTimeout};
    for (const auto& [id, transaction] : primary_->get_locks().get_transactions()) {
      if (transaction->commit.is_active()) migration.transaction_ids.insert(id);
    }
    shards_.migrations_[state_.get_shard_id()] = std::move(migration);
  }

  void update_max_id_block() {
    shards_.max_id_block_ = std::max(shards_.max_id_block_, state_.get_max_id_block());
  }

  ShardSet& shards_;
  Replica& replica_;
  ShardState state_;
  std::shared_ptr<ShardParticipant> primary_;
  // Earlier terms, which running reads keep alive.
  std::vector<std::weak_ptr<ShardParticipant>> stopped_primaries_;
};

std::unique_ptr<ShardStateMachine> ShardSet::create_state_machine(ShardId shard_id,
                                                                  Replica& replica) {
  return std::make_unique<StateMachine>(*this, shard_id, replica);
}

void ShardSet::set_primary(ShardId shard_id, std::shared_ptr<ShardParticipant> primary) {
  if (shard_id >= primaries_by_shard_.size()) primaries_by_shard_.resize(shard_id + 1);
  primaries_by_shard_[shard_id] = primary;
  if (primary) {
    primaries_[shard_id] = std::move(primary);
  } else {
    primaries_.erase(shard_id);
  }
  ++environment_.shard_generation;
  primary_table_.reset();
}

std::shared_ptr<PrimaryTable> ShardSet::get_primary_table() {
  if (!primary_table_ || !primary_table_->is_current())
    primary_table_ = std::make_shared<PrimaryTable>(environment_, primaries_);
  return primary_table_;
}

bool ShardSet::is_migrating(ShardId shard_id, TransactionId id) const {
  if (const auto primary = find_primary(shard_id)) {
    if (const auto transaction = primary->get_locks().find_transaction(id))
      return primary->get_migration().is_logged() && transaction->commit.is_active();
  }
  const auto migration = migrations_.find(shard_id);
  return migration != migrations_.end() && migration->second.transaction_ids.contains(id) &&
         environment_.loop.get_time() < migration->second.deadline;
}

LogIndex ShardSet::get_applied_index(ShardId shard_id) const {
  const auto found = replicas_.find(shard_id);
  return found == replicas_.end() ? 0 : found->second->get_applied_index();
}

std::shared_ptr<ShardParticipant> ShardSet::find_primary(ShardId shard_id) const {
  return shard_id < primaries_by_shard_.size() ? primaries_by_shard_[shard_id] : nullptr;
}

}  // namespace tessera
