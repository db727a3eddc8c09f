#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/sql_error.h"
#include "runtime/task.h"

namespace tessera {

struct SessionContext;
namespace ast {
struct NotificationStatement;
}

// LISTEN and NOTIFY for one session. It costs nothing until the session uses them.
class SessionNotifications {
 public:
  explicit SessionNotifications(SessionContext& session);
  ~SessionNotifications();

  // Ends the connection with the given error. It must not destroy the session before it returns.
  std::function<void(SqlError)> terminate_session;

  // These two take effect at the commit. Throw 22023 or 54000.
  void add_command(const ast::NotificationStatement& command);
  void add_notification(std::string_view channel, std::string_view payload);
  // Serves as a mark for undo_commands.
  [[nodiscard]] size_t get_command_count() const { return command_count_; }
  void undo_commands(size_t kept_count);

  // Returns the channels of the committed LISTEN commands, oldest first.
  [[nodiscard]] std::vector<std::string> list_channels() const;
  // Returns the used fraction of the cluster's queue. Throws 40001.
  Task<double> fetch_queue_usage();

  // If there are commands, these two precede and follow the commit. finish_commit never throws.
  Task<> prepare_commit();
  Task<> finish_commit(std::exception_ptr commit_error);
  void abort_transaction() {
    if (command_count_ > 0) discard_transaction();
  }

  // Notifications are sent only while the session is idle outside a transaction.
  void set_idle(bool is_idle) {
    is_idle_ = is_idle;
    if (is_idle && inbox_) send_notifications();
  }

 private:
  struct Commands;
  class Inbox;

  void append_command(ast::NotificationStatement command);
  void discard_transaction();
  void send_notifications();
  void clear_commands(bool is_committed);

  SessionContext& session_;
  size_t command_count_ = 0;
  bool is_idle_ = false;
  std::unique_ptr<Commands> commands_;
  // Null unless the session listens.
  std::unique_ptr<Inbox> inbox_;
};

}  // namespace tessera
