// The catalogs and the view of subscriptions.

#include "coordinator/introspection/system_catalogs/system_table.h"
#include "coordinator/logical/lsn.h"
#include "coordinator/schema/access_control/role_directory.h"
#include "coordinator/subscriptions/subscription_state.h"
#include "types/array.h"

namespace tessera {
namespace {

struct ListedSubscription {
  DescriptorPtr entry;
  proto::SubscriptionState state;
};

// Returns those of the session's database.
Task<std::vector<ListedSubscription>> list_subscriptions(SessionContext& session) {
  std::vector<ListedSubscription> subscriptions;
  for (const DescriptorPtr& entry : co_await session.catalog.list_entries()) {
    if (entry->kind != RelationKind::kSubscription) continue;
    proto::SubscriptionState state = co_await fetch_subscription_state(session.loop, entry->oid);
    subscriptions.push_back({entry, std::move(state)});
  }
  co_return subscriptions;
}

SystemValue make_optional_lsn(Lsn lsn) {
  return lsn != 0 ? SystemValue(make_lsn_value(lsn)) : SystemValue();
}

Task<> write_subscriptions(SessionContext& session, SystemRows& rows) {
  const bool is_superuser = (co_await session.access.load_rights()).is_superuser();
  for (const auto& [entry, state] : co_await list_subscriptions(session)) {
    const auto& definition = entry->get_definition<SubscriptionDefinition>();
    Row publications;
    for (const std::string& name : definition.publications)
      publications.push_back(Value::from_string(name));
    rows.add_row(
        {{"oid", entry->oid},
         {"subdbid", entry->database_oid},
         {"subskiplsn", make_lsn_value(state.skip_lsn())},
         {"subname", entry->name},
         {"subowner", get_owner_oid(*entry)},
         {"subenabled", state.is_enabled()},
         {"subdisableonerr", definition.disables_on_error},
         {"subconninfo", is_superuser ? SystemValue(definition.connection_string) : SystemValue()},
         {"subslotname", make_optional_text(definition.slot_name)},
         {"subpublications", make_array(publications)}});
  }
}

Task<> write_subscribed_tables(SessionContext& session, SystemRows& rows) {
  for (const auto& [entry, state] : co_await list_subscriptions(session)) {
    for (const proto::SubscriptionState::Table& table : state.tables()) {
      if (!co_await session.catalog.find_object(table.oid())) continue;
      const char letter = table.needs_copy() ? (state.process_id() != 0 ? 'd' : 'i')
                          : state.applied_lsn() < table.copy_lsn() ? 's'
                                                                   : 'r';
      rows.add_values({entry->oid, table.oid(), letter, make_optional_lsn(table.copy_lsn())});
    }
  }
}

Task<> write_subscription_statistics(SessionContext& session, SystemRows& rows) {
  const bool is_superuser = (co_await session.access.load_rights()).is_superuser();
  for (const auto& [entry, state] : co_await list_subscriptions(session)) {
    rows.add_row({{"subid", entry->oid},
                  {"subname", entry->name},
                  {"received_lsn", make_optional_lsn(state.applied_lsn())},
                  {"latest_end_lsn", make_optional_lsn(state.applied_lsn())},
                  {"last_error_sqlstate", make_optional_text(state.error_sqlstate())}});
    if (state.process_id() != 0 &&
        is_coordinator_alive(session.loop.cluster_view, state.coordinator_id()))
      rows.set_fields({{"pid", state.process_id()}});
    if (state.apply_time() != 0) {
      rows.set_fields({{"last_msg_send_time", state.send_time()},
                       {"last_msg_receipt_time", state.apply_time()},
                       {"latest_end_time", state.send_time()}});
    }
    // It can contain the values of rows.
    if (is_superuser) rows.set_fields({{"last_error", make_optional_text(state.error_message())}});
  }
}

}  // namespace

void add_subscription_catalogs(SystemTableList& list) {
  list.add_catalog(
      6100, "pg_subscription",
      "oid oid, subdbid oid, subskiplsn pg_lsn, subname name, subowner oid, subenabled bool, "
      "subbinary bool, substream bool, subtwophasestate char=d, subdisableonerr bool, "
      "subconninfo text, subslotname name, subsynccommit text=off, subpublications _text");
  list.tables.back().write_session_rows = write_subscriptions;
  list.add_catalog(6102, "pg_subscription_rel",
                   "srsubid oid, srrelid oid, srsubstate char, srsublsn pg_lsn");
  list.tables.back().write_session_rows = write_subscribed_tables;
  list.add_session_view("pg_stat_subscription",
                        "subid oid, subname name, pid int4, relid oid, received_lsn pg_lsn, "
                        "last_msg_send_time timestamptz, last_msg_receipt_time timestamptz, "
                        "latest_end_lsn pg_lsn, latest_end_time timestamptz, last_error_sqlstate "
                        "text, last_error text",
                        write_subscription_statistics);
}

}  // namespace tessera
