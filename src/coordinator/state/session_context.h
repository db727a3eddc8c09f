#pragma once

#include <functional>
#include <memory>

#include "common/memory_account.h"
#include "coordinator/commands/copy/copy_ordinals.h"
#include "coordinator/events/deferred_events.h"
#include "coordinator/execution/cursor.h"
#include "coordinator/execution/statement_context.h"
#include "coordinator/introspection/session_activity.h"
#include "coordinator/introspection/system_catalogs/session_system_catalog.h"
#include "coordinator/notifications/session_notifications.h"
#include "coordinator/routines/advisory_locks.h"
#include "coordinator/schema/access_control/session_access.h"
#include "coordinator/schema/catalog/session_catalog.h"
#include "coordinator/schema/locks/access_share_locks.h"
#include "coordinator/state/loop_context.h"
#include "coordinator/state/session_progress.h"
#include "coordinator/state/session_transaction.h"
#include "coordinator/state/settings.h"
#include "sql/binder/binding_context.h"
#include "transaction/time_slice.h"

namespace tessera {

class CommandRunner;
class PortalTable;
class TargetLocks;
class TransactionBlock;

// The state of one session that statements work with.
struct SessionContext final : SessionServices {
  SessionContext(LoopContext& loop_context, const SessionStartup& startup,
                 SessionClient& session_client);

  // Sends `notice` unless client_min_messages suppresses it.
  void send_notice(NoticeSeverity severity, const SqlError& notice);
  // The result refers to `tables`.
  [[nodiscard]] BindingContext create_binding_context(
      std::span<const DescriptorPtr> tables,
      std::vector<RelationUse>* relation_uses = nullptr) const;

  [[nodiscard]] TimePoint get_time() const override { return loop.event_loop.get_time(); }
  // Counts the calls of functions whose effects the undo of a statement does not remove.
  [[nodiscard]] uint64_t get_irreversible_call_count() const { return irreversible_call_count_; }
  void record_irreversible_call() { ++irreversible_call_count_; }

  LoopContext& loop;
  SessionClient& client;
  const int32_t process_id;
  const std::shared_ptr<MemoryAccount> memory_account =
      std::make_shared<MemoryAccount>(loop.get_memory_pool());
  SessionSettings settings;
  SessionTransaction transaction;
  SessionAccess access{*this};
  SessionCatalog catalog;
  SessionSystemCatalog system_catalog{*this};
  SessionActivity activity{*this};
  SessionProgress progress;
  CursorTable cursors;
  // These three are null in a session that has no client.
  const PortalTable* portals = nullptr;
  CommandRunner* commands = nullptr;
  TransactionBlock* block = nullptr;
  // Counts the commands and notices of routines, and their writes and row locks outside a locking
  // plan.
  uint64_t routine_effect_count = 0;
  // The id of the transaction's last command if that is a write of an SQL function, or else 0 or an
  // earlier id. PostgreSQL makes such a write visible only when a routine starts another command.
  uint32_t unfinished_command_id = 0;
  // All calls share these two, so that a recursion of short calls yields too.
  uint32_t routine_step_count = 0;
  TimeSlice routine_time_slice{loop.event_loop};
  uint64_t unnamed_cursor_count = 0;
  DeferredEvents deferred_events{*this};
  SessionNotifications notifications{*this};
  AdvisoryLocks advisory_locks{loop, transaction, settings};
  AccessShareLocks access_share_locks{loop, transaction};
  // The innermost level of the stack of running statements. Never null.
  StatementContext* statement = &client_statement_;
  // The table locks of the innermost running statement, or null.
  TargetLocks* target_locks = nullptr;
  SessionSequenceValues sequence_values;
  // Keeps the text of the last schema change's command tag.
  std::string command_tag;
  // Set by COPY FROM for its plan.
  std::unique_ptr<RowSource> copy_source;
  CopyOrdinals* copy_ordinals = nullptr;
  // Unless empty, it precedes each call of a built-in session function, also within a routine.
  std::function<void(const SessionFunction&, std::span<const Value>)> call_listener;
  const SocketAddress client_address;
  const SocketAddress server_address;

 private:
  // Only the executor calls these, through SessionServices.
  Task<Value> call_function(const SessionFunction& function,
                            std::span<const Value> arguments) override;
  Task<> prepare_function_snapshot(const StatementPlan& plan) override;
  void update_format_context(FormatContext& context) const override;
  std::optional<Value> try_call_function(const SessionFunction& function,
                                         std::span<const Value> arguments) override;
  std::unique_ptr<RowSource> open_virtual_table(const RelationDescriptor& relation,
                                                std::vector<ColumnLookup> lookups) override;
  Task<std::shared_ptr<TriggerFunction>> load_trigger(const RelationDescriptor& relation,
                                                      const TriggerDescriptor& trigger) override;
  std::unique_ptr<RowSource> open_copy_source() override { return std::move(copy_source); }
  int64_t take_copy_ordinal() override { return copy_ordinals->take_ordinal(); }
  [[nodiscard]] std::optional<int64_t> find_copy_ordinal(size_t skipped_count) const override {
    return copy_ordinals != nullptr ? copy_ordinals->find_ordinal(skipped_count) : std::nullopt;
  }
  void record_write(const StatementPlan& plan, bool is_increment, bool is_locked) override;
  Task<> run_statement_events(StatementEvents events) override;
  Task<std::vector<size_t>> find_excluded_rows(DescriptorPtr table, uint32_t position,
                                               std::string operations) override;

  void record_builtin_call(const SessionFunction& function, std::span<const Value> arguments);

  StatementContext client_statement_;
  uint64_t irreversible_call_count_ = 0;
};

}  // namespace tessera
