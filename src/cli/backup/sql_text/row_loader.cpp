#include "cli/backup/sql_text/row_loader.h"

#include <fmt/core.h>

#include <algorithm>
#include <deque>
#include <mutex>

namespace tessera::backup {
namespace {

// Further refused rows of a file are only counted.
constexpr size_t kMaxLoggedRowCount = 10;

std::optional<QueryError> try_load_rows(RestoreSession& session, const TableBackup& table,
                                        std::string_view rows) {
  return session.try_transaction(
      [&](SqlConnection& connection) { connection.write_table(table.copy_target, rows); });
}

// Loads `rows`, which start at `line_number` of their file, and finds the refused ones by
// bisection.
void load_accepted_rows(RestoreSession& session, const TableBackup& table, std::string_view rows,
                        size_t line_number,
                        absl::FunctionRef<void(size_t, const QueryError&)> report_line) {
  const std::optional<QueryError> error = try_load_rows(session, table, rows);
  if (!error) return;
  size_t separator = rows.find('\n', rows.size() / 2);
  if (separator >= rows.size() - 1) separator = rows.substr(0, rows.size() / 2).rfind('\n');
  if (separator == std::string_view::npos) return report_line(line_number, *error);
  const std::string_view first_rows = rows.substr(0, separator + 1);
  load_accepted_rows(session, table, first_rows, line_number, report_line);
  load_accepted_rows(session, table, rows.substr(first_rows.size()),
                     line_number + std::ranges::count(first_rows, '\n'), report_line);
}

void load_refused_files(const RowLoader& loader, RestoreSession& session, const TableBackup& table,
                        std::span<const BackupFile> files) {
  const TokenList tokens(table.copy_target);
  const std::string name = tokens.get_text(0, tokens.find_token(0, tokens.get_count(), {"("}));
  const std::string subject = fmt::format("{}: rows of {}", loader.database_name, name);
  if (const auto error = try_load_rows(session, table, ""))
    return loader.failures.add_failure(subject, error->what());
  loader.definitions.postpone_constraints(name);
  for (const BackupFile& file : files) {
    size_t refused_count = 0;
    const auto report_line = [&](size_t line_number, const QueryError& error) {
      if (++refused_count > kMaxLoggedRowCount) return;
      loader.failures.add_failure(fmt::format("{}, line {} of {}", subject, line_number, file.name),
                                  error.what());
    };
    load_accepted_rows(session, table, loader.directory.read_contents(file), 1, report_line);
    if (refused_count > kMaxLoggedRowCount) {
      loader.failures.add_failure(subject,
                                  fmt::format("{} more lines of {} were refused",
                                              refused_count - kMaxLoggedRowCount, file.name));
    }
  }
}

}  // namespace

void RowLoader::load_table(const TableBackup& table) const {
  std::deque<RestoreSession> sessions;
  while (sessions.size() < thread_count) sessions.emplace_back(database_name);
  const std::vector<BackupFile> files = table.list_files();
  std::mutex mutex;
  std::vector<BackupFile> refused_files;
  run_parallel_jobs(files.size(), thread_count, [&](size_t index, size_t thread_index) {
    if (try_load_rows(sessions[thread_index], table, directory.read_contents(files[index]))) {
      const std::scoped_lock lock(mutex);
      refused_files.push_back(files[index]);
    }
    progress.add_bytes(files[index].size);
  });
  if (!refused_files.empty()) load_refused_files(*this, sessions.front(), table, refused_files);
}

}  // namespace tessera::backup
