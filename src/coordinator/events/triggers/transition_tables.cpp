#include "coordinator/events/triggers/transition_tables.h"

#include "sql/executor/spill/row_spool.h"

namespace tessera {
namespace {

// A function can serve many tables, and each of their versions.
constexpr size_t kMaxKnownDescriptorCount = 16;

class TransitionRowSource final : public RowSource {
 public:
  TransitionRowSource(std::vector<RowSpoolPtr> spools, TriggerType events, size_t first_column)
      : spools_(std::move(spools)), events_(events), first_column_(first_column) {}

  Task<bool> read_rows(RowBatch& batch) override {
    if (row_index_ == spools_[spool_index_]->get_row_count()) {
      row_index_ = 0;
      co_return ++spool_index_ < spools_.size();
    }
    SpoolReader reader(spools_[spool_index_]);
    co_await reader.load_row(row_index_);
    while (reader.has_row(row_index_)) {
      const std::span<Value> row = reader.get_row(row_index_++);
      if ((get_row_event(row) & events_) == 0 ||
          has_omission(row, first_column_ == 0 ? kOmitsOldTransitionRow : kOmitsNewTransitionRow))
        continue;
      std::ranges::move(row.subspan(first_column_, batch.get_column_count()),
                        batch.append_row().begin());
    }
    co_return true;
  }

 private:
  std::vector<RowSpoolPtr> spools_;
  TriggerType events_;
  size_t first_column_;
  size_t spool_index_ = 0;
  size_t row_index_ = 0;
};

}  // namespace

TransitionTables::TransitionTables(const RelationDescriptor& relation,
                                   const TriggerDescriptor& trigger,
                                   std::vector<RowSpoolPtr> spools,
                                   std::vector<DescriptorPtr>& known_descriptors)
    : trigger_(trigger), spools_(std::move(spools)) {
  for (const std::string& name : {trigger.old_table_name, trigger.new_table_name}) {
    if (name.empty()) continue;
    const auto known = std::ranges::find_if(known_descriptors, [&](const DescriptorPtr& table) {
      return table->name == name && table->columns == relation.columns;
    });
    if (known != known_descriptors.end()) {
      descriptors_.push_back(*known);
      continue;
    }
    descriptors_.push_back(std::make_shared<RelationDescriptor>(
        RelationDescriptor{.name = name, .columns = relation.columns}));
    if (known_descriptors.size() == kMaxKnownDescriptorCount) known_descriptors.clear();
    known_descriptors.push_back(descriptors_.back());
  }
}

std::unique_ptr<RowSource> TransitionTables::open_table(const RelationDescriptor& relation) const {
  if (std::ranges::count(descriptors_, &relation, &DescriptorPtr::get) == 0) return nullptr;
  return std::make_unique<TransitionRowSource>(
      spools_, trigger_.type,
      relation.name == trigger_.new_table_name ? relation.columns.size() : 0);
}

}  // namespace tessera
