#pragma once

#include <memory>
#include <span>

#include "coordinator/loop_context.h"
#include "sql/executor/session_services.h"
#include "sql/parser/ast.h"

// The read-only tables of schema pg_catalog, whose rows the coordinator computes.
namespace tessera {

std::span<const std::shared_ptr<const RelationDescriptor>> get_virtual_tables();
bool is_virtual_table(const ast::TableName& table);

// `relation` is an element of get_virtual_tables.
std::unique_ptr<RowSource> read_virtual_table(const RelationDescriptor& relation,
                                              LoopContext& loop);

}  // namespace tessera
