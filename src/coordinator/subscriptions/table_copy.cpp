#include "coordinator/subscriptions/table_copy.h"

#include <spdlog/spdlog.h>

#include <deque>

#include "coordinator/subscriptions/publisher_queries.h"
#include "runtime/task_group.h"
#include "sql/functions/quoting.h"

namespace tessera {
namespace {

constexpr size_t kMaxParallelCopyCount = 4;
constexpr size_t kCopyChunkSize = size_t{64} << 10;

struct CopyJob {
  uint32_t oid = 0;
  QualifiedName name;
  PublisherTable source{};
};

// Joins the rows that have arrived in `chunk`.
Task<std::optional<std::string_view>> read_copy_chunk(PublisherConnection& publisher,
                                                      std::string& chunk, bool& has_ended) {
  chunk.clear();
  while (!has_ended && chunk.size() < kCopyChunkSize) {
    const std::optional<std::string_view> data = publisher.take_copy_data();
    if (!data) {
      co_await publisher.wait_for_input();
    } else if (data->empty()) {
      co_await publisher.finish_command();
      has_ended = true;
    } else {
      chunk += *data;
    }
  }
  co_return chunk.empty() ? std::nullopt : std::optional<std::string_view>(chunk);
}

class SnapshotCopy {
 public:
  SnapshotCopy(ApplyAttempt& attempt, std::deque<CopyJob> jobs)
      : attempt_(attempt), jobs_(std::move(jobs)) {}

  Task<> copy_tables() {
    co_await import_snapshot();
    TaskGroup tasks(attempt_.loop.event_loop);
    for (const auto& publisher : publishers_)
      tasks.start_task(attempt_.run_task(run_jobs(*publisher)));
    co_await tasks.wait_for_tasks();
    attempt_.throw_if_stopped();
  }

 private:
  // The subscription's own slot must be older, so that it has all commits after the snapshot.
  Task<> import_snapshot() {
    const auto exporter = co_await attempt_.connect_to_publisher(/*is_replication=*/true);
    system_id_ = co_await identify_publisher(*exporter, attempt_.state.system_id(),
                                             attempt_.state.applied_lsn());
    const std::string& slot_name = attempt_.get_definition().slot_name;
    if (!co_await release_publisher_slot(*exporter, slot_name,
                                         attempt_.state.publisher_process_id()))
      throw SqlError(SqlState::kUndefinedObject,
                     R"(replication slot "{}" does not exist on the publisher)", slot_name);
    const CreatedSlot slot = co_await create_publisher_slot(
        *exporter, fmt::format("tessera_copy_{:x}", attempt_.state.applier_id()),
        /*is_temporary=*/true);
    snapshot_lsn_ = slot.consistent_lsn;
    while (publishers_.size() < std::min(jobs_.size(), kMaxParallelCopyCount)) {
      publishers_.push_back(co_await attempt_.connect_to_publisher(/*is_replication=*/false));
      co_await publishers_.back()->run_query(
          "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT " +
          quote_literal(slot.snapshot_name));
      if (publishers_.size() == 1) co_await describe_sources(*publishers_[0]);
    }
    co_await verify_snapshot(*exporter);
  }

  // A TRUNCATE or a rewrite can have committed between the snapshot and the locks.
  Task<> verify_snapshot(PublisherConnection& exporter) {
    std::vector<std::string> names;
    for (const CopyJob& job : jobs_) names.push_back(format_qualified_name(job.name));
    const PublisherConnection::Rows storage = co_await fetch_table_storage(*publishers_[0], names);
    if (co_await fetch_table_storage(exporter, names) == storage) co_return;
    throw SqlError(SqlState::kSerializationFailure,
                   "the publisher has rewritten a table after the snapshot of the copy");
  }

  Task<> describe_sources(PublisherConnection& publisher) {
    const auto tables =
        co_await fetch_published_tables(publisher, attempt_.get_definition().publications);
    std::string locking_query;
    for (CopyJob& job : jobs_) {
      const auto table = tables.find(job.name);
      if (table == tables.end()) {
        throw SqlError(SqlState::kUndefinedObject, "table {} is not in a publication",
                       format_qualified_name(job.name))
            .with_hint("Run ALTER SUBSCRIPTION ... REFRESH PUBLICATION.");
      }
      job.source = table->second;
      locking_query += job.source.query + " LIMIT 0;";
    }
    // After TRUNCATE or a rewrite, PostgreSQL would show the snapshot an empty table.
    co_await publisher.run_query(std::move(locking_query));
  }

  Task<> run_jobs(PublisherConnection& publisher) {
    ApplySession session(attempt_);
    co_await session.open_session(/*process_id=*/0);
    while (!jobs_.empty()) {
      const CopyJob job = std::move(jobs_.front());
      jobs_.pop_front();
      try {
        co_await copy_table(session, publisher, job);
      } catch (SqlError& error) {
        error.context = fmt::format("copying table {}", format_qualified_name(job.name));
        throw;
      }
    }
  }

  Task<> copy_table(ApplySession& session, PublisherConnection& publisher, const CopyJob& job) {
    const std::string name = format_qualified_name(job.name);
    co_await session.begin_transaction();
    co_await publisher.run_query(fmt::format("COPY ({}) TO STDOUT", job.source.query));
    std::string chunk;
    bool has_ended = false;
    co_await session.run_copy(fmt::format("COPY {} ({}) FROM STDIN", name, job.source.column_list),
                              [&] { return read_copy_chunk(publisher, chunk, has_ended); });
    // COPY has locked the table, so its name is stable.
    const ast::TableName table_name = make_table_name(job.name);
    const DescriptorPtr target = co_await session.get_context().catalog.find_table(
        table_name, SessionCatalog::Source::kCatalog);
    if (!target || target->oid != job.oid) throw make_fenced_applier_error();
    co_await session.commit_transaction([&](proto::SubscriptionState& state) {
      state.set_system_id(system_id_);
      for (proto::SubscriptionState::Table& table : *state.mutable_tables()) {
        if (table.oid() != job.oid) continue;
        table.set_needs_copy(false);
        table.set_copy_lsn(snapshot_lsn_);
      }
    });
    spdlog::info(R"(subscription "{}" has copied table {})", attempt_.subscription->name, name);
  }

  ApplyAttempt& attempt_;
  std::deque<CopyJob> jobs_;
  std::vector<std::unique_ptr<PublisherConnection>> publishers_;
  std::string system_id_;
  Lsn snapshot_lsn_ = 0;
};

}  // namespace

Task<> copy_subscribed_tables(ApplyAttempt& attempt, ApplySession& session) {
  std::deque<CopyJob> jobs;
  for (const proto::SubscriptionState::Table& table : attempt.state.tables()) {
    if (!table.needs_copy()) continue;
    const DescriptorPtr entry = co_await session.get_context().catalog.find_object(
        table.oid(), SessionCatalog::Source::kCatalog);
    if (entry) jobs.push_back({entry->oid, entry->get_qualified_name()});
  }
  if (jobs.empty()) co_return;
  SnapshotCopy copy(attempt, std::move(jobs));
  co_await copy.copy_tables();
}

}  // namespace tessera
