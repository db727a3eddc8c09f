#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace tessera {

class StatementExecution;
struct RelationDescriptor;

// How far the long operation of one session, if it has one, has come.
class SessionProgress {
 public:
  struct Operation {
    std::string command;
    // A string literal.
    std::string_view phase = "initializing";
    uint32_t table_oid = 0;
    std::string table_name;
    uint32_t index_oid = 0;
    // The rows of the current phase, without those of `execution`.
    uint64_t written_row_count = 0;
    const StatementExecution* execution = nullptr;
    // The client's side of a COPY.
    uint64_t copied_row_count = 0;
    uint64_t copied_byte_count = 0;
  };

  // Spans an operation. Within another scope it has no effect.
  class [[nodiscard]] Scope {
   public:
    // `table` can be null.
    Scope(SessionProgress& owner, std::string command, const RelationDescriptor* table);
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope();

   private:
    SessionProgress& owner_;
    const bool is_outermost_;
  };

  // Counts the affected rows of `execution`, which outlives this object.
  class [[nodiscard]] RowCounter {
   public:
    RowCounter(SessionProgress& owner, const StatementExecution& execution);
    RowCounter(const RowCounter&) = delete;
    RowCounter& operator=(const RowCounter&) = delete;
    ~RowCounter();

   private:
    SessionProgress& owner_;
    const StatementExecution& execution_;
  };

  // These three have no effect outside a Scope. The first resets the count of written rows.
  void start_phase(std::string_view phase);
  void set_index_oid(uint32_t oid);
  void add_copied_data(uint64_t row_count, uint64_t byte_count) {
    if (!operation_) return;
    operation_->copied_row_count += row_count;
    operation_->copied_byte_count += byte_count;
  }
  [[nodiscard]] const std::optional<Operation>& get_operation() const { return operation_; }

 private:
  std::optional<Operation> operation_;
};

}  // namespace tessera
