#include "coordinator/commands/copy/copy_from.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <deque>

#include "common/shared_memory_pool.h"
#include "coordinator/commands/copy/copy_parser.h"
#include "coordinator/commands/copy/record_block.h"
#include "coordinator/commands/copy/restore_mode.h"
#include "coordinator/commands/copy/staged_copy.h"
#include "coordinator/schema/access_control/query_authorization.h"
#include "coordinator/schema/locks/target_locks.h"
#include "coordinator/state/session_computation.h"
#include "sql/executor/dml/row_errors.h"
#include "sql/parser/copy_statement.h"
#include "sql/planner/planner.h"

namespace tessera {
namespace {

// The blocks that are converted ahead of the executor.
constexpr size_t kMaxQueuedBlockCount = 8;
constexpr size_t kMaxQueuedByteCount = kMaxQueuedBlockCount * kBatchByteCount;
// It also applies to blocks, which reach it only if their last line has over 64 KiB.
constexpr size_t kMinLongLineSize = kBatchByteCount + (size_t{64} << 10);
// A line exists as input, as a record, unescaped and as values.
constexpr size_t kCopyCountPerLine = 4;
constexpr Duration kMaxLineMemoryDelay = 30s;
constexpr Duration kLineMemoryPollInterval = 5ms;
constexpr Duration kSentLineChargeTimeout = 2s;

// PostgreSQL makes an exception for nextval, which is a session call.
bool has_volatile_default(const StatementPlan& plan) {
  for (const PlanNode* node = plan.root.get(); !node->inputs.empty();
       node = node->inputs[0].get()) {
    const auto* projection = std::get_if<ProjectNode>(&node->operation);
    if (projection != nullptr && std::ranges::any_of(projection->expressions, [](const auto& root) {
          return root->volatility == Volatility::kVolatile &&
                 !root->contains_kind(ExpressionKind::kSessionCall);
        }))
      return true;
  }
  return false;
}

// The text of a stored row can be many times its size, and a restore must accept it with any
// budget.
size_t compute_max_line_size(const LoopContext& loop, bool is_restore) {
  constexpr size_t kMaxSize = size_t{1} << 30;
  if (is_restore) return kMaxSize;
  const SharedMemoryPool* pool = loop.get_memory_pool();
  return std::clamp(pool == nullptr ? 0 : pool->capacity / 4, kMaxCopyLineSize, kMaxSize);
}

// Converts the client's CopyData messages to rows. The event loop only finds the ends of the
// records. The error for an invalid record follows all earlier rows, and has the record's ordinal.
class ClientRowSource final : public RowSource {
 public:
  ClientRowSource(SessionContext& session, std::shared_ptr<const CopyInputFormat> format,
                  CopyOrdinals& ordinals)
      : session_(session),
        format_(std::move(format)),
        ordinals_(ordinals),
        reader_(format_->options,
                compute_max_line_size(session.loop, format_->format_context.is_restore)),
        open_block_(std::make_shared<RecordBlock>(format_)) {}
  ClientRowSource(const ClientRowSource&) = delete;
  ClientRowSource& operator=(const ClientRowSource&) = delete;
  ~ClientRowSource() override { session_.loop.event_loop.cancel_timer(release_timer_); }

  Task<bool> read_rows(RowBatch& batch) override {
    if (failure_) {
      SqlError error = failure_->error;
      error.row_ordinal = failure_->ordinal;
      throw error;
    }
    // The executor has now sent or charged the rows of the previous call.
    session_.loop.event_loop.cancel_timer(std::exchange(release_timer_, 0));
    release_line_charges();
    for (size_t byte_count = 0; open_block_ && !is_queue_full();) {
      if (read_record()) continue;
      // Ending the batch lets the executor notice a cancellation, however long the line is.
      if (byte_count >= kBatchByteCount) co_return true;
      if (!try_charge_lines()) co_await wait_for_line_memory();
      // A client that stalls within a long line must not delay the lines of other sessions.
      const bool is_in_long_line = compute_line_charge() > 0;
      if (is_in_long_line) start_release_timer();
      if (const std::optional<std::string_view> data = co_await session_.client.read_copy_data()) {
        reader_.append_input(*data);
        session_.progress.add_copied_data(0, data->size());
        byte_count += data->size();
      } else {
        reader_.finish_input();
        is_input_finished_ = true;
      }
      if (!is_in_long_line) continue;
      session_.loop.event_loop.cancel_timer(std::exchange(release_timer_, 0));
      if (!try_charge_lines()) co_await wait_for_line_memory();
    }
    const std::shared_ptr<RecordBlock> block = std::move(blocks_.front());
    blocks_.pop_front();
    const bool has_long_line = block->get_byte_count() >= kMinLongLineSize;
    queued_byte_count_ -= block->get_byte_count();
    failure_ = co_await block->take_rows(session_.loop.event_loop, batch);
    if (has_long_line || compute_line_charge() > 0) start_release_timer();
    co_return failure_ || open_block_ || !blocks_.empty();
  }

  // Returns the context for the error of the row `ordinal`.
  [[nodiscard]] std::string describe_row(int64_t ordinal) const {
    if (failure_ && failure_->ordinal == ordinal) return failure_->error.context;
    return format_->describe_position(get_row_position(ordinal), std::nullopt);
  }

 private:
  [[nodiscard]] bool has_queued_long_line() const {
    return !blocks_.empty() && blocks_.back()->get_byte_count() >= kMinLongLineSize;
  }

  // A queued block exists as records and as values. Three quarters of the pool remain for lines.
  bool try_charge_queue() {
    const SharedMemoryPool* pool = session_.loop.copy_line_pool;
    return pool == nullptr ||
           queue_charge_.try_grow_to(2 * kMaxQueuedByteCount, pool->capacity / 4 * 3);
  }

  bool is_queue_full() {
    return blocks_.size() >= kMaxQueuedBlockCount || queued_byte_count_ >= kMaxQueuedByteCount ||
           has_queued_long_line() || (!blocks_.empty() && !try_charge_queue());
  }

  [[nodiscard]] size_t compute_line_charge() const {
    const size_t line_size = reader_.get_scanned_size();
    if (line_size < kMinLongLineSize && !has_queued_long_line()) return 0;
    return kCopyCountPerLine * (queued_byte_count_ + line_size);
  }

  // Incomplete lines share the smaller half of the pool. So that they never wait for each other,
  // one at a time can take the larger half, which covers any length.
  bool try_charge_lines() {
    const SharedMemoryPool* pool = session_.loop.copy_line_pool;
    if (pool == nullptr || exclusive_charge_) return true;
    const size_t exclusive_size = pool->capacity / 2 + 1;
    if (line_charge_.try_grow_to(compute_line_charge(), exclusive_size)) return true;
    if (!exclusive_charge_.emplace(session_.loop.copy_line_pool).try_grow_to(exclusive_size, 0))
      exclusive_charge_.reset();
    return exclusive_charge_.has_value();
  }

  void release_line_charges() {
    const size_t byte_count = compute_line_charge();
    line_charge_.shrink_to(byte_count);
    if (byte_count == 0) exclusive_charge_.reset();
  }

  // The executor can wait for a row lock whose holder waits for these charges in another COPY.
  void start_release_timer() {
    const TimePoint deadline = session_.get_time() + kSentLineChargeTimeout;
    release_timer_ = session_.loop.event_loop.start_timer(deadline, [this] {
      line_charge_.shrink_to(0);
      exclusive_charge_.reset();
    });
  }

  Task<> wait_for_line_memory() {
    const SharedMemoryPool& pool = *session_.loop.copy_line_pool;
    if (!line_deadline_) line_deadline_ = session_.get_time() + kMaxLineMemoryDelay;
    // The holder's client can send arbitrarily slowly, so the line then proceeds uncharged.
    while (!try_charge_lines() && session_.get_time() < *line_deadline_) {
      const size_t unreserved_size = pool.get_unreserved_size();
      co_await session_.transaction.sleep_for(kLineMemoryPollInterval);
      if (pool.get_unreserved_size() != unreserved_size)
        line_deadline_ = session_.get_time() + kMaxLineMemoryDelay;
    }
  }

  // Returns false if it needs more input.
  bool read_record() {
    std::optional<std::string_view> record;
    try {
      record = reader_.read_record();
      if (!record && !is_input_finished_) return false;
    } catch (SqlError& error) {
      error.context = format_->describe_position(reader_.get_line_number(), reader_.get_line());
      open_block_->add_failure({error, ordinals_.add_row(reader_.get_line_number(), 0)});
    }
    if (record) {
      // After a timeout, no line waits again until one has obtained its charge.
      if (line_deadline_ && (session_.get_time() < *line_deadline_ ||
                             (compute_line_charge() > 0 && try_charge_lines())))
        line_deadline_.reset();
      const size_t line_size = format_->options.format == CopyFormat::kBinary ? 0 : record->size();
      open_block_->add_record(*record, ordinals_.add_row(reader_.get_line_number(), line_size,
                                                         record->size() + padding_size_));
      session_.progress.add_copied_data(1, 0);
      if (record->size() >= kMinLongLineSize) reader_.release_long_record();
      if (!open_block_->is_full()) return true;
      open_block_->start_conversion(session_.loop.event_loop);
    }
    queued_byte_count_ += open_block_->get_byte_count();
    blocks_.push_back(
        std::exchange(open_block_, record ? std::make_shared<RecordBlock>(format_) : nullptr));
    return true;
  }

  SessionContext& session_;
  const std::shared_ptr<const CopyInputFormat> format_;
  const size_t padding_size_ = format_->compute_padding_size();
  CopyOrdinals& ordinals_;
  CopyRecordReader reader_;
  bool is_input_finished_ = false;
  // Null after the last record.
  std::shared_ptr<RecordBlock> open_block_;
  std::deque<std::shared_ptr<RecordBlock>> blocks_;
  size_t queued_byte_count_ = 0;
  std::optional<TimePoint> line_deadline_;
  // Without it, no block is converted ahead of the executor.
  PoolCharge queue_charge_{session_.loop.copy_line_pool};
  PoolCharge line_charge_{session_.loop.copy_line_pool};
  std::optional<PoolCharge> exclusive_charge_;
  TimerId release_timer_ = 0;
  std::optional<RecordBlock::Failure> failure_;
};

}  // namespace

Task<uint64_t> copy_from_client(SessionContext& session, const ast::CopyStatement& statement) {
  // The input cannot be read again, so a stale descriptor could not be repaired by a retry.
  DescriptorPtr tables[1];
  PlannedCopy copy;
  const bool is_restore = is_restore_copy(statement, session.settings);
  TargetLocks target_locks(session, /*locks_all=*/true);
  for (bool is_locked = false; !is_locked;) {
    const SessionCatalog::Stamp stamp = session.catalog.get_stamp();
    tables[0] = co_await session.catalog.open_table(statement.table);
    const auto row_security = co_await load_row_security_rules(session, tables);
    std::vector<RelationUse> uses;
    co_await run_unauthorized_binding(
        session,
        [&](BindingContext context) {
          context.row_security = row_security.get();
          copy = plan_copy_from(statement, context, is_restore);
        },
        tables, &uses);
    co_await authorize_relation_uses(session, uses);
    if (tables[0]->persistence != RelationPersistence::kTemporary ||
        tables[0]->kind != RelationKind::kTable)
      session.transaction.check_writable("COPY FROM");
    is_locked = co_await target_locks.lock_relations(tables, uses, stamp);
  }
  if (includes_generated_columns(statement))
    (co_await session.access.load_rights()).require_superuser("copy into generated columns");
  std::vector<std::string> column_names;
  column_names.reserve(copy.column_indexes.size());
  for (const uint32_t index : copy.column_indexes) {
    column_names.push_back(copy.relation->columns[index].name);
  }
  FormatContext format_context = session.transaction.get_format_context();
  format_context.is_restore = is_restore;
  const auto format = std::make_shared<const CopyInputFormat>(CopyInputFormat{
      resolve_copy_options(statement.options, true, column_names), copy.relation,
      copy.column_indexes, std::move(format_context), session.loop.get_memory_pool()});
  if (format->options.requests_freeze && !session.catalog.has_created_relation(copy.relation->id)) {
    throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                   "cannot perform COPY FREEZE because the table was not created or truncated in "
                   "the current transaction");
  }

  const SessionProgress::Scope progress(session.progress, "COPY FROM", copy.relation.get());
  session.progress.start_phase("copying rows");
  CopyOrdinals ordinals(/*has_groups=*/!has_volatile_default(*copy.plan));
  session.copy_ordinals = &ordinals;
  const absl::Cleanup reset_ordinals = [&session] { session.copy_ordinals = nullptr; };
  ClientRowSource input(session, format, ordinals);
  session.statement->uses_tables = true;
  session.client.send_copy_in_response(format->get_field_format(), column_names.size());
  try {
    co_return co_await insert_copy_rows(session, statement, copy, input);
  } catch (SqlError& error) {
    if (error.row_ordinal) {
      // The context of a trigger or a function precedes the line.
      const std::string position = input.describe_row(*error.row_ordinal);
      error.context = error.context.empty() || error.context == position
                          ? position
                          : fmt::format("{}\n{}", error.context, position);
    } else if (error.context.empty() && error.sqlstate != SqlState::kForeignKeyViolation) {
      error.context = "COPY " + copy.relation->name;
    }
    throw;
  }
}

}  // namespace tessera
