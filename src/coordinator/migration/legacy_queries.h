#pragma once

#include "coordinator/state/settings.h"
#include "sql/binder/binding_context.h"

// Rewrites the views and unquoted bodies of releases 0.1 to 0.8, so that they keep their results
// under today's binder. README.md lists the differences.
namespace tessera {

struct ConvertedQuery {
  std::string text;
  // Why the result can differ from that of the earlier release, or empty.
  std::string warning{};
  // Why `text` does not bind, or empty.
  std::string error{};
};

// Converts the stored text of the view or bound body `owner`. `context` has all entries of its
// database. Converting the result again does not change it.
ConvertedQuery convert_stored_query(const BindingContext& context, const RelationDescriptor& owner);

// Returns the release that tessera.legacy_dump names, such as "0.5", or nothing if it is off.
std::optional<std::string> find_dump_release(const SessionSettings& settings);

// These convert SQL that `release` has printed or stored without placeholders. If it does not bind,
// the caller's binding reports that.
ast::Statement convert_dumped_view(const BindingContext& context, const ast::Statement& query,
                                   std::string_view release);
void convert_dumped_body(const BindingContext& context, std::string_view release,
                         RelationDescriptor& routine);

}  // namespace tessera
