#pragma once

#include <array>
#include <span>

#include "catalog/relation_descriptor.h"

namespace tessera {

inline std::array<const ViewDefinition*, 2> list_conditions(const PolicyDescriptor& policy) {
  return {&policy.using_condition, &policy.check_condition};
}

// Returns what the query of a view, a bound body or the policies of a table read.
inline std::vector<const ViewSource*> list_query_sources(const RelationDescriptor& entry) {
  std::vector<const ViewSource*> sources;
  for (const ViewSource& source : entry.get_sources()) sources.push_back(&source);
  for (const PolicyDescriptor& policy : entry.policies) {
    for (const ViewDefinition* condition : list_conditions(policy)) {
      for (const ViewSource& source : condition->sources) sources.push_back(&source);
    }
  }
  return sources;
}

// Returns a descriptor with which the functions for views can bind or print `condition`, which is
// that of a policy of `table`. Its kind tells it from a view.
inline RelationDescriptor make_condition_owner(const RelationDescriptor& table,
                                               ViewDefinition condition) {
  return {.name = table.name,
          .schema = table.schema,
          .oid = table.oid,
          .kind = RelationKind::kTable,
          .definition = std::move(condition),
          .references = table.references};
}

// Returns a descriptor for binding each of the list_query_texts of `entry`.
inline std::vector<RelationDescriptor> list_query_owners(const RelationDescriptor& entry) {
  std::vector<RelationDescriptor> owners;
  if (!entry.get_query_text().empty()) owners.push_back(entry);
  for (const PolicyDescriptor& policy : entry.policies) {
    for (const ViewDefinition* condition : list_conditions(policy)) {
      if (!condition->query.empty()) owners.push_back(make_condition_owner(entry, *condition));
    }
  }
  return owners;
}

}  // namespace tessera
