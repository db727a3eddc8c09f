#include "changes/block_load.h"

#include "changes/row_block.h"

namespace tessera {
namespace {

class BlockLoad final : public ProgramExecution {
 public:
  BlockLoad(std::span<const std::string_view> inputs, ShardAccess& access)
      : inputs_(inputs), access_(access) {}

  Task<bool> produce_batch(std::string& /*batch*/) override {
    constexpr size_t kRowCountPerYield = 64;
    size_t row_count = 0;
    for (size_t index = 0; index < inputs_.size(); ++index) {
      for (RowBlockReader reader(inputs_[index]); const BlockRow* row = reader.read_row();) {
        access_.write_row(access_.get_shards()[index], row->relation_id, row->key,
                          std::optional<std::string>(row->value));
        if (++row_count % kRowCountPerYield == 0) co_await access_.yield_if_needed();
      }
    }
    co_return false;
  }

 private:
  std::span<const std::string_view> inputs_;
  ShardAccess& access_;
};

}  // namespace

std::unique_ptr<ProgramExecution> start_block_load(std::span<const std::string_view> inputs,
                                                   ShardAccess& access) {
  return std::make_unique<BlockLoad>(inputs, access);
}

}  // namespace tessera
