#pragma once

#include "coordinator/state/session_context.h"
#include "sql/parser/ast_schema_change.h"

namespace tessera {

Task<> create_domain(SessionContext& session, const ast::CreateDomainStatement& statement);
// `entry` is locked.
Task<> alter_domain(SessionContext& session, DescriptorPtr entry, const ast::AlterAction& action);
Task<> rename_domain_constraint(SessionContext& session, DescriptorPtr entry, std::string old_name,
                                std::string new_name);

}  // namespace tessera
