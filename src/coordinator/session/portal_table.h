#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "coordinator/execution/portal.h"

namespace tessera {

// The open portals of one session. A running portal is also owned by its caller, so it survives
// the end of its transaction.
class PortalTable {
 public:
  // The empty name is the unnamed portal. Throws 42P03 if another name is in use.
  void add_portal(std::string_view name, std::shared_ptr<Portal> portal) {
    attach_to_savepoint(*portal);
    if (name.empty()) {
      unnamed_portal_ = std::move(portal);
    } else if (!named_portals_.emplace(name, std::move(portal)).second) {
      throw SqlError(SqlState::kDuplicateCursor, R"(cursor "{}" already exists)", name);
    }
  }
  // Throws 34000.
  [[nodiscard]] const std::shared_ptr<Portal>& get_portal(std::string_view name) const {
    if (name.empty() && unnamed_portal_) return unnamed_portal_;
    const auto entry = named_portals_.find(name);
    if (entry == named_portals_.end()) {
      throw SqlError(SqlState::kInvalidCursorName, R"(portal "{}" does not exist)", name);
    }
    return entry->second;
  }
  [[nodiscard]] bool has_named_portal(std::string_view name) const {
    return named_portals_.contains(name);
  }
  [[nodiscard]] bool has_name(const Portal& portal, std::string_view name) const {
    return name.empty() ? unnamed_portal_.get() == &portal
                        : has_named_portal(name) && get_portal(name).get() == &portal;
  }
  // Whether a portal has a snapshot, and can still read rows.
  [[nodiscard]] bool has_open_query() const {
    const auto is_open = [](const std::shared_ptr<Portal>& portal) {
      return portal && (portal->execution || (portal->snapshot && !portal->has_started));
    };
    return is_open(unnamed_portal_) || std::ranges::any_of(named_portals_, [&](const auto& entry) {
             return is_open(entry.second);
           });
  }
  void remove_portal(std::string_view name) {
    if (name.empty()) {
      unnamed_portal_.reset();
    } else {
      named_portals_.erase(std::string(name));
    }
  }
  void remove_all_portals() {
    unnamed_portal_.reset();
    named_portals_.clear();
  }

  uint64_t allocate_savepoint_number() { return ++savepoint_number_; }
  // Makes a rollback to any existing savepoint close `portal`.
  void attach_to_savepoint(Portal& portal) const { portal.savepoint_number = savepoint_number_; }
  // Follows the first run of `portal`. Calls attach_to_savepoint if a rollback would undo the locks
  // or writes of rows that the portal has not returned yet.
  void record_first_run(Portal& portal) const {
    const CompiledStatement& compiled = *portal.statement->compiled;
    if (compiled.find_node<ast::SelectStatement>() == nullptr ||
        (portal.execution && compiled.plan->takes_locks && !can_suspend_plan(*compiled.plan)))
      attach_to_savepoint(portal);
  }
  void remove_portals_since(uint64_t savepoint_number) {
    if (unnamed_portal_ && unnamed_portal_->savepoint_number >= savepoint_number)
      unnamed_portal_.reset();
    std::erase_if(named_portals_, [&](const auto& entry) {
      return entry.second->savepoint_number >= savepoint_number;
    });
  }

 private:
  uint64_t savepoint_number_ = 0;
  std::shared_ptr<Portal> unnamed_portal_;
  std::map<std::string, std::shared_ptr<Portal>, std::less<>> named_portals_;
};

}  // namespace tessera
