#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "coordinator/commands/copy/copy_formatter.h"
#include "coordinator/execution/portal.h"
#include "coordinator/execution/row_sink.h"

namespace tessera {

// Sends a result to the client, as DataRow or, for COPY TO, as CopyData. Nothing is sent before the
// first row or the end, so until then the statement can be planned again with other result columns.
class ClientRowSink final : public RowSink {
 public:
  ClientRowSink(SessionContext& session, const Portal& portal)
      : session_(session), portal_(portal) {}

  // Validates the options of COPY TO, which must happen before the statement has any effect.
  void start_attempt(const CompiledStatement& compiled) override;
  void replace_columns(const std::vector<ResultColumn>& columns) override;
  bool try_write_rows(RowBatch& batch, bool has_more) override;
  Task<> finish_rows(RowBatch& batch) override;
  void finish_result() override;

 private:
  [[nodiscard]] bool is_transaction_committed() const;
  [[nodiscard]] bool should_flush() const;
  // Sends the rows from `next_index_` on, until the output is full or a row needs send_large_row.
  void send_rows(const RowBatch& batch);
  Task<> send_large_row(std::span<const Value> row);
  void prepare_copy(const ast::CopyStatement& copy);
  void start_result();
  [[nodiscard]] bool is_backup_copy() const;
  [[nodiscard]] FormatContext create_format_context() const;
  std::span<const WireValue> encode_backup_row(RowEncoder& encoder, std::span<const Value> row,
                                               const FormatContext& context) const;
  void send_values(std::span<const WireValue> values);
  void send_copy_row();
  void send_copy_data();

  SessionContext& session_;
  const Portal& portal_;
  const CompiledStatement* compiled_ = nullptr;
  std::span<const ResultColumn> columns_;
  std::vector<ResultColumn> dumped_columns_;
  std::span<const WireFormat> formats_;
  std::unique_ptr<CopyOptions> copy_options_;
  std::unique_ptr<SessionProgress::Scope> copy_progress_;
  std::string copy_data_;
  uint64_t row_count_ = 0;
  // These two describe the current batch.
  size_t next_index_ = 0;
  bool has_more_ = false;
};

}  // namespace tessera
