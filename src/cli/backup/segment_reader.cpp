#include "cli/backup/segment_reader.h"

#include <algorithm>
#include <mutex>

#include "cli/backup/archive_layout.h"
#include "cli/parallel_jobs.h"
#include "common/sql_error.h"
#include "coordinator/schema/catalog/catalog_plans.h"

namespace tessera::backup {
namespace {

constexpr std::chrono::milliseconds kSegmentDuration{1000};
// Each batch scans the change index of every shard that has had a commit.
constexpr std::chrono::milliseconds kBatchInterval{250};

}  // namespace

SegmentReader::SegmentReader(const BackupCaller& send_request, const BackupFiles& files,
                             const proto::ArchiveState& state, std::stop_token stop_token)
    : send_request_(send_request),
      files_(files),
      state_(state),
      stop_token_(std::move(stop_token)),
      position_(state.position().timestamp()),
      samples_{state.position()} {
  const StoredTable objects{kObjectRelationId};
  catalog_.apply_blocks(make_export().open_shard(/*shard_id=*/0, {&objects, 1}));
}

SnapshotExport SegmentReader::make_export() const {
  return {send_request_,
          files_,
          make_row_file_prefix(state_.timeline(), samples_.front().timestamp()),
          position_,
          cluster_.shard_count(),
          state_.thread_count()};
}

proto::BackupManifest SegmentReader::read_segment() {
  const auto deadline = std::chrono::steady_clock::now() + kSegmentDuration;
  changes_.emplace(files_, make_export().name_prefix);
  for (bool is_caught_up = false; std::chrono::steady_clock::now() < deadline;) {
    if (is_caught_up) sleep_unless_stopped(kBatchInterval, stop_token_);
    is_caught_up = read_batch();
  }
  // An abandonment can lose commits that an earlier segment has.
  cluster_ = send_request_(make_request(&proto::BackupRequest::mutable_describe_cluster));
  if (cluster_.abandonment_version() != state_.abandonment_version())
    throw SqlError(SqlState::kSnapshotTooOld, "a worker was abandoned");
  proto::ClockSample end;
  end.set_timestamp(position_);
  end.set_wall_time(convert_to_wall_time(samples_, position_));
  proto::BackupManifest manifest =
      make_manifest(cluster_, state_.timeline(), samples_.front(), end);
  const auto next =
      std::ranges::upper_bound(samples_, position_, {}, &proto::ClockSample::timestamp);
  manifest.mutable_samples()->Add(samples_.begin() + 1, next);
  samples_.insert(samples_.erase(samples_.begin(), next), end);
  *manifest.mutable_changes() = changes_->finish_blocks(/*max_inline_size=*/SIZE_MAX);
  for (proto::TableSnapshot& snapshot : std::exchange(snapshots_, {}))
    *manifest.add_snapshots() = std::move(snapshot);
  return manifest;
}

void SegmentReader::update_filter() {
  if (!std::exchange(has_catalog_changed_, false)) return;
  filter_.Clear();
  for (const std::vector<StoredTable>& tables : {list_catalog_tables(), catalog_.list_tables()}) {
    for (const StoredTable& table : tables) {
      proto::ChangeFilter::Relation& relation = *filter_.add_relations();
      relation.set_id(table.id);
      relation.set_is_physical(true);
    }
  }
}

proto::BackupRequest SegmentReader::make_batch_request(Timestamp first) const {
  proto::BackupRequest request;
  request.mutable_read_changes()->set_first_timestamp(first);
  request.mutable_read_changes()->set_sampled_timestamp(samples_.back().timestamp());
  request.mutable_read_changes()->set_batch_span(batch_span_);
  *request.mutable_read_changes()->mutable_filter() = filter_;
  return request;
}

bool SegmentReader::read_batch() {
  update_filter();
  cluster_ = next_response_.valid() ? next_response_.get()
                                    : send_request_(make_batch_request(position_ + 1));
  batch_span_ = cluster_.batch_span();
  samples_.insert(samples_.end(), cluster_.samples().begin(), cluster_.samples().end());
  Timestamp last = cluster_.batch().end_timestamp() - 1;
  // The next batch is read while this one is compressed and stored, unless its filter can change.
  if (last > position_ && !cluster_.is_caught_up() &&
      std::ranges::count(cluster_.batch().changes(), kObjectRelationId,
                         &proto::RowChange::relation_id) == 0) {
    next_response_ =
        std::async(std::launch::async, std::cref(send_request_), make_batch_request(last + 1));
  }
  if (last == position_) {
    read_large_transaction();
    ++last;
  }
  for (const proto::RowChange& change : cluster_.batch().changes()) {
    if (change.commit_timestamp() > last) break;
    add_change(change);
    // The filter lacks the new relations, so the later commits are read again.
    if (!new_tables_.empty()) last = change.commit_timestamp();
  }
  position_ = last;
  if (new_tables_.empty()) return cluster_.is_caught_up();
  save_new_tables();
  return false;
}

void SegmentReader::read_large_transaction() {
  std::mutex mutex;
  run_parallel_jobs(cluster_.shard_count(), state_.thread_count(), [&](size_t shard_id, size_t) {
    proto::BackupRequest request;
    proto::ChangePageRequest& position = *request.mutable_read_change_page();
    position.set_shard_id(shard_id);
    position.set_timestamp(position_ + 1);
    *position.mutable_filter() = filter_;
    for (bool has_more = true; has_more;) {
      const proto::BackupResponse response = send_request_(request);
      has_more = response.page().has_resume_key();
      position.set_start_key(response.page().resume_key());
      const std::lock_guard lock(mutex);
      for (const proto::RowChange& change : response.page().changes()) add_change(change);
    }
  });
}

void SegmentReader::add_change(const proto::RowChange& change) {
  BlockRow row{change.relation_id(), change.shard_id(), change.commit_timestamp(),
               change.row_key()};
  if (change.has_new_row()) row.value = change.new_row();
  changes_->add_row(row);
  if (row.relation_id != kObjectRelationId) return;
  has_catalog_changed_ = true;
  if (const std::optional<StoredTable> table = catalog_.apply_row(row))
    new_tables_.push_back(*table);
}

// A load writes its rows below its commit timestamp, so no change stands for them.
void SegmentReader::save_new_tables() {
  std::ranges::sort(new_tables_, {}, &StoredTable::id);
  proto::TableSnapshot snapshot = make_export().save_tables(std::exchange(new_tables_, {}));
  if (snapshot.rows().byte_count() > 0) snapshots_.push_back(std::move(snapshot));
}

}  // namespace tessera::backup
