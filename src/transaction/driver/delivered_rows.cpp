#include "transaction/driver/delivered_rows.h"

#include "common/sql_error.h"
#include "sql/executor/result_batch.h"

namespace tessera {
namespace {

SqlError make_mismatch_error() {
  return SqlError(SqlState::kSerializationFailure,
                  "could not continue the read after its worker failed")
      .with_detail("A second run did not start with the rows that the first one has returned.");
}

}  // namespace

void DeliveredRows::filter_batch(std::string& batch) {
  if (batch.empty()) return;
  const std::optional<std::string_view> rows = find_plain_rows(batch);
  const uint64_t missing_byte_count =
      delivered_byte_count_ - std::min(delivered_byte_count_, received_byte_count_);
  if (!rows) {
    if (missing_byte_count > 0) throw make_mismatch_error();
    has_only_rows_ = false;
    return;
  }
  const std::string_view repeated_rows = rows->substr(0, missing_byte_count);
  const std::string_view new_rows = rows->substr(repeated_rows.size());
  XXH3_128bits_update(hash_state_.get(), repeated_rows.data(), repeated_rows.size());
  if (missing_byte_count > 0 && repeated_rows.size() == missing_byte_count &&
      XXH128_isEqual(XXH3_128bits_digest(hash_state_.get()), delivered_hash_) == 0) {
    throw make_mismatch_error();
  }
  XXH3_128bits_update(hash_state_.get(), new_rows.data(), new_rows.size());
  received_byte_count_ += rows->size();
  if (new_rows.empty()) return batch.clear();
  batch.erase(batch.size() - rows->size(), repeated_rows.size());
}

void DeliveredRows::restart_run() {
  if (!has_only_rows_) throw make_mismatch_error();
  if (received_byte_count_ >= delivered_byte_count_) {
    delivered_byte_count_ = received_byte_count_;
    delivered_hash_ = XXH3_128bits_digest(hash_state_.get());
  }
  XXH3_128bits_reset(hash_state_.get());
  received_byte_count_ = 0;
}

void DeliveredRows::check_end_of_run() const {
  if (received_byte_count_ < delivered_byte_count_) throw make_mismatch_error();
}

}  // namespace tessera
