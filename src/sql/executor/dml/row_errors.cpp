#include "sql/executor/dml/row_errors.h"

#include <algorithm>
#include <utility>

namespace tessera {
namespace {

constexpr uint64_t kMaxGroupDistance = (uint64_t{1} << (62 - kRowPositionBitCount)) - 1;

class ErrorCollectingStream final : public ShardStream {
 public:
  ErrorCollectingStream(std::unique_ptr<ShardStream> stream, FirstRowError& first_error)
      : stream_(std::move(stream)), first_error_(first_error) {}

  Task<bool> read_batch(std::string& batch) override {
    while (true) {
      try {
        co_return co_await stream_->read_batch(batch);
      } catch (SqlError& error) {
        first_error_.record_error(std::move(error));
      }
    }
  }

 private:
  std::unique_ptr<ShardStream> stream_;
  FirstRowError& first_error_;
};

}  // namespace

int64_t make_row_ordinal(uint64_t position, uint64_t group_position) {
  const uint64_t distance = std::min(position - group_position, kMaxGroupDistance);
  return static_cast<int64_t>(distance << kRowPositionBitCount | position);
}

bool is_caused_by_row(const SqlError& error) {
  const std::string code = format_sqlstate(error.sqlstate);
  return code.starts_with("22") || code.starts_with("23") || code.starts_with("54");
}

void FirstRowError::record_error(SqlError error) {
  const std::optional<int64_t> ordinal = error.row_ordinal;
  if (!ordinal || !is_caused_by_row(error)) throw error;
  const Rank rank{get_group_position(*ordinal), error.sqlstate == SqlState::kUniqueViolation,
                  get_row_position(*ordinal)};
  if (error_ && rank_ <= rank) return;
  error_ = std::make_unique<SqlError>(std::move(error));
  rank_ = rank;
}

std::unique_ptr<ShardStream> collect_row_errors(std::unique_ptr<ShardStream> stream,
                                                FirstRowError& first_error) {
  return std::make_unique<ErrorCollectingStream>(std::move(stream), first_error);
}

}  // namespace tessera
