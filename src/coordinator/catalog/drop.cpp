#include "coordinator/catalog/drop.h"

#include "coordinator/catalog/table_storage.h"
#include "coordinator/foreign_keys/key_ddl.h"
#include "coordinator/sequences/sequence_ddl.h"

namespace tessera {

Task<> drop_relations(SessionContext& session, const ast::DropTableStatement& statement) {
  session.transaction.check_writable(statement.is_sequence ? "DROP SEQUENCE" : "DROP TABLE");
  const std::string_view kind_name = statement.is_sequence ? "sequence" : "table";
  const RelationKind kind = statement.is_sequence ? RelationKind::kSequence : RelationKind::kTable;
  std::vector<DescriptorPtr> relations;
  for (const ast::TableName& name : statement.tables) {
    if (DescriptorPtr relation = co_await session.catalog.lock_relation(name)) {
      if (relation->kind != kind) {
        throw SqlError(SqlState::kWrongObjectType, R"("{}" is not a {})", name.name, kind_name);
      }
      relations.push_back(std::move(relation));
    } else if (statement.if_exists) {
      session.send_notice(NoticeSeverity::kNotice,
                          {SqlState::kSuccessfulCompletion, R"({} "{}" does not exist, skipping)",
                           kind_name, name.name});
    } else {
      co_await session.catalog.check_schema(name);
      throw SqlError(SqlState::kUndefinedTable, R"({} "{}" does not exist)", kind_name, name.name);
    }
  }
  co_await drop_entries(session, std::move(relations), statement.is_cascading);
}

Task<> drop_entries(SessionContext& session, std::vector<DescriptorPtr> relations,
                    bool is_cascading) {
  co_await drop_table_foreign_keys(session, relations, is_cascading);
  std::vector<DescriptorPtr> sequences;
  for (const DescriptorPtr& listed : relations) {
    if (listed->kind == RelationKind::kSequence) sequences.push_back(listed);
    if (listed->kind != RelationKind::kTable) continue;
    // A name can repeat, and dropping one table can change another.
    const DescriptorPtr table = co_await session.catalog.lock_entry(get_catalog_key(*listed));
    if (!table) continue;
    std::ranges::move(co_await lock_owned_sequences(session, *table),
                      std::back_inserter(sequences));
    co_await drop_from_shards(session, *table);
    co_await session.catalog.delete_entry(*table);
  }
  for (const DescriptorPtr& sequence : sequences) {
    co_await drop_sequence(session, *sequence, is_cascading);
  }
}

}  // namespace tessera
