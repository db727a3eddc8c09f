#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "common/sql_error.h"
#include "sql/executor/shard_dispatcher.h"

// Shards insert their rows concurrently, but the client must get the error that PostgreSQL meets
// first. So each inserted row has an *ordinal*, and its error has SqlError::row_ordinal.
//
// An ordinal consists of the row's position in the input, and its distance from the first row of
// its *group*. PostgreSQL checks the unique keys of a group after everything else in that group. In
// an INSERT, the position is the row's index and each row is a group. In a COPY, it is the line
// number.
namespace tessera {

inline constexpr int kRowPositionBitCount = 42;

int64_t make_row_ordinal(uint64_t position, uint64_t group_position);
inline uint64_t get_row_position(int64_t ordinal) {
  return static_cast<uint64_t>(ordinal) & ((uint64_t{1} << kRowPositionBitCount) - 1);
}
inline uint64_t get_group_position(int64_t ordinal) {
  return get_row_position(ordinal) - (ordinal >> kRowPositionBitCount);
}

// False for errors such as a deadlock or a timeout, which can also arise while a row is written.
bool is_caused_by_row(const SqlError& error);

// Keeps the error that precedes all others among those of one statement's rows.
class FirstRowError {
 public:
  // Throws `error` if it has no ordinal or is not caused by its row's values.
  void record_error(SqlError error);
  [[nodiscard]] bool has_error() const { return error_ != nullptr; }
  // Whether no error of the row `ordinal` could replace the one that is kept.
  [[nodiscard]] bool precedes_row(int64_t ordinal) const {
    return error_ && precedes_position(get_group_position(ordinal), get_row_position(ordinal));
  }
  void throw_if_failed() const {
    if (error_) throw SqlError(*error_);
  }

 private:
  struct Rank {
    uint64_t group_position = 0;
    bool is_unique_violation = false;
    uint64_t position = 0;

    auto operator<=>(const Rank&) const = default;
  };

  [[nodiscard]] bool precedes_position(uint64_t group_position, uint64_t position) const {
    return rank_ < Rank{group_position, /*is_unique_violation=*/false, position};
  }

  std::unique_ptr<SqlError> error_;
  Rank rank_;
};

// Returns a stream that gives the errors of `stream` to `first_error`, and continues with the
// results of the other workers.
std::unique_ptr<ShardStream> collect_row_errors(std::unique_ptr<ShardStream> stream,
                                                FirstRowError& first_error);

}  // namespace tessera
