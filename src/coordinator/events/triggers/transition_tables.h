#pragma once

#include "coordinator/schema/catalog/descriptor_cache.h"
#include "sql/plan/session_services.h"

namespace tessera {

// The OLD TABLE and NEW TABLE of one trigger.
class TransitionTables {
 public:
  // `spools` are the TriggerEvents::rows of `relation`. Equal elements of `known_descriptors` are
  // reused and new ones are added to it, so that the firings of a function can share their plans.
  TransitionTables(const RelationDescriptor& relation, const TriggerDescriptor& trigger,
                   std::vector<std::shared_ptr<RowSpool>> spools,
                   std::vector<DescriptorPtr>& known_descriptors);

  [[nodiscard]] std::span<const DescriptorPtr> get_descriptors() const { return descriptors_; }
  // Returns null unless `relation` is one of those descriptors.
  [[nodiscard]] std::unique_ptr<RowSource> open_table(const RelationDescriptor& relation) const;

 private:
  const TriggerDescriptor& trigger_;
  std::vector<std::shared_ptr<RowSpool>> spools_;
  std::vector<DescriptorPtr> descriptors_;
};

}  // namespace tessera
