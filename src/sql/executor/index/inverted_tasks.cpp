#include "sql/executor/index/inverted_tasks.h"

#include <absl/container/flat_hash_map.h>
#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "sql/executor/computation_step.h"
#include "sql/executor/index/posting_lists.h"

namespace tessera {
namespace {

// The memory for the postings of one chunk of rows.
constexpr size_t kMaxBuildChunkSize = size_t{8} << 20;
constexpr size_t kMaxCheckChunkSize = size_t{32} << 20;
constexpr size_t kTokenOverhead = 96;
constexpr size_t kMaxPackedEntrySize = 2048;
// Bounds the size of a log entry.
constexpr size_t kMaxWrittenByteCount = size_t{128} << 10;

// Passes the tokens of each row to a subclass, in chunks of rows of one shard.
class TokenOperator : public Operator {
 public:
  TokenOperator(const IndexTaskNode& node, const ScanNode& scan, OperatorPtr input,
                ExecutionContext& context)
      : node_(node),
        index_(node.indexes.at(0)),
        context_(context),
        table_id_(scan.relation->id),
        input_(std::move(input)) {}

  Task<bool> read_batch(RowBatch& batch, size_t /*max_row_count*/) final {
    co_await prepare_read();
    const bool has_more = co_await input_->read_batch(rows_, kBatchRowCount);
    batch.reset_rows(node_.count_output_columns());
    for (size_t next = 0; next < rows_.get_row_count();) {
      const ShardId shard_id = get_scanned_shard(rows_.get_row(next));
      if (!last_key_.empty() && (shard_id != shard_id_ || is_chunk_full())) {
        co_await finish_chunk();
        if (shard_id != shard_id_) finish_shard(batch);
      }
      shard_id_ = shard_id;
      co_await ComputationStep(context_, [&] { next = add_rows(next); });
    }
    if (has_more) co_return true;
    if (!last_key_.empty()) {
      co_await finish_chunk();
      finish_shard(batch);
    }
    co_await finish_task(batch);
    co_return false;
  }

 protected:
  virtual Task<> prepare_read() { co_return; }
  virtual void add_row(std::span<const std::string> tokens, std::string_view row_key) = 0;
  [[nodiscard]] virtual bool is_chunk_full() const = 0;
  virtual Task<> finish_chunk() = 0;
  virtual void finish_shard(RowBatch& /*batch*/) {}
  virtual Task<> finish_task(RowBatch& batch) = 0;

  const IndexTaskNode& node_;
  const BoundIndex& index_;
  ExecutionContext& context_;
  RelationId table_id_;
  ShardId shard_id_ = 0;
  // Empty before the first row.
  std::string last_key_;

 private:
  // Returns the index of the first row that is left for the next chunk.
  size_t add_rows(size_t next) {
    for (; next < rows_.get_row_count() && !is_chunk_full(); ++next) {
      const std::span<const Value> row = rows_.get_row(next);
      if (get_scanned_shard(row) != shard_id_) break;
      last_key_ = get_scanned_key(row);
      tokens_.clear();
      if (index_.covers_row(last_key_)) list_row_tokens(index_, row, context_, tokens_);
      add_row(tokens_, last_key_);
    }
    return next;
  }

  OperatorPtr input_;
  RowBatch rows_;
  std::vector<std::string> tokens_;
};

// A backfill needs no row locks. Writers add the tokens that a row gains after the snapshot, and a
// posting for a token that it has lost is harmless.
class PackingOperator final : public TokenOperator {
 public:
  using TokenOperator::TokenOperator;

 private:
  [[nodiscard]] bool is_backfill() const { return node_.kind != IndexTaskNode::Kind::kBuild; }

  void add_row(std::span<const std::string> tokens, std::string_view row_key) override {
    ++context_.affected_row_count;
    for (const std::string& token : tokens) {
      std::string& postings = open_lists_[token];
      byte_count_ += row_key.size() + (postings.empty() ? token.size() + kTokenOverhead : 1);
      append_posting(row_key, postings);
      if (postings.size() >= kMaxPackedEntrySize) close_list(token, postings);
    }
  }

  void close_list(std::string_view token, std::string& postings) {
    entries_.emplace_back(make_packed_entry_key(token, postings), postings);
    postings.clear();
  }

  [[nodiscard]] bool is_chunk_full() const override { return byte_count_ > kMaxBuildChunkSize; }

  Task<> finish_chunk() override {
    co_await ComputationStep(context_, [&] {
      for (auto& [token, postings] : open_lists_) {
        if (!postings.empty()) close_list(token, postings);
      }
      open_lists_.clear();
      std::ranges::sort(entries_);
    });
    RowBuffer entries;
    for (const auto& [key, postings] : entries_) {
      entries.append_row(key, postings);
      if (entries.get_byte_count() >= kMaxWrittenByteCount) co_await write_entries(entries);
    }
    if (entries.get_row_count() > 0) co_await write_entries(entries);
    entries_.clear();
    byte_count_ = 0;
  }

  // Clears `entries`.
  Task<> write_entries(RowBuffer& entries) {
    ShardAccess& access = *context_.access;
    const RelationId index_id = index_.descriptor.id;
    std::vector<size_t> positions(entries.get_row_count());
    std::iota(positions.begin(), positions.end(), 0);
    if (is_backfill()) positions = co_await access.backfill_entries(shard_id_, index_id, entries);
    for (const size_t position : positions) {
      co_await access.overwrite_row(shard_id_, index_id, entries.get_key(position),
                                    std::string(entries.get_value(position)));
    }
    entries.clear_rows();
    co_await context_.yield_if_needed();
  }

  void finish_shard(RowBatch& batch) override {
    if (!is_backfill()) return;
    const std::span<Value> output = batch.append_row();
    output[0] = Value::from_integer(shard_id_);
    output[1] = Value::from_string(last_key_ + '\0');
  }

  Task<> finish_task(RowBatch& /*batch*/) override {
    if (is_backfill()) co_await context_.access->finish_backfill();
  }

  // The postings of each token that are in no entry yet.
  absl::flat_hash_map<std::string, std::string> open_lists_;
  std::vector<std::pair<std::string, std::string>> entries_;
  size_t byte_count_ = 0;
};

// Reads the shard's entries once for each chunk.
class PostingCheckOperator final : public TokenOperator {
 public:
  using TokenOperator::TokenOperator;

 private:
  static uint64_t hash_posting(std::string_view token, std::string_view row_key) {
    return XXH3_64bits_withSeed(row_key.data(), row_key.size(),
                                XXH3_64bits(token.data(), token.size()));
  }

  Task<> prepare_read() override {
    return context_.access->fix_snapshot(context_.access->get_shards().front(), table_id_);
  }

  void add_row(std::span<const std::string> tokens, std::string_view row_key) override {
    for (const std::string& token : tokens) hashes_.push_back(hash_posting(token, row_key));
  }

  [[nodiscard]] bool is_chunk_full() const override {
    return hashes_.size() * sizeof(uint64_t) > kMaxCheckChunkSize;
  }

  Task<> finish_chunk() override {
    co_await ComputationStep(context_, [&] { std::ranges::sort(hashes_); });
    std::vector<bool> is_stored(hashes_.size());
    const auto cursor = context_.access->open_cursor(shard_id_, index_.descriptor.id, {KeyRange{}});
    RowBuffer entries;
    for (bool has_more = true; has_more;) {
      has_more = co_await cursor->read_rows(kBatchRowCount, entries);
      co_await ComputationStep(context_, [&] { mark_stored_postings(entries, is_stored); });
      co_await context_.yield_if_needed();
    }
    expected_count_ += std::ssize(hashes_);
    stored_count_ += std::count(is_stored.begin(), is_stored.end(), true);
    hashes_.clear();
  }

  void mark_stored_postings(const RowBuffer& entries, std::vector<bool>& is_stored) const {
    for (size_t index = 0; index < entries.get_row_count(); ++index) {
      std::string_view postings = entries.get_value(index);
      const std::string_view token = get_entry_token(entries.get_key(index), postings);
      while (!postings.empty()) {
        for (const uint64_t& hash :
             std::ranges::equal_range(hashes_, hash_posting(token, consume_posting(postings))))
          is_stored[&hash - hashes_.data()] = true;
      }
    }
  }

  Task<> finish_task(RowBatch& batch) override {
    const std::span<Value> output = batch.append_row();
    output[0] = output[3] = Value::from_integer(0);
    output[1] = Value::from_integer(expected_count_);
    output[2] = Value::from_integer(stored_count_);
    co_return;
  }

  std::vector<uint64_t> hashes_;
  int64_t expected_count_ = 0;
  int64_t stored_count_ = 0;
};

}  // namespace

OperatorPtr create_inverted_task_operator(const IndexTaskNode& node, const ScanNode& scan,
                                          OperatorPtr input, ExecutionContext& context) {
  if (node.kind == IndexTaskNode::Kind::kCheck)
    return std::make_unique<PostingCheckOperator>(node, scan, std::move(input), context);
  return std::make_unique<PackingOperator>(node, scan, std::move(input), context);
}

}  // namespace tessera
