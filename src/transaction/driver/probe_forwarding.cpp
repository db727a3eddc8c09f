#include "transaction/driver/probe_forwarding.h"

#include "transaction/driver/request_stream.h"

namespace tessera {
namespace {

void forward_to_streams(const DriverSession& session, const proto::DeadlockProbe& probe) {
  for (const RequestStream* stream : session.streams) stream->forward_probe(probe);
}

// A probe that confirms a cycle comes from the last member that it has checked.
void record_blocked_wait(DriverSession& session, const proto::DeadlockProbe& probe) {
  if (probe.confirmed_count() == 0 || probe.path().empty()) return;
  const auto index = static_cast<int>((probe.confirmed_count() - 1) % probe.path_size());
  session.transaction.retry_policy.record_blocked_wait(probe.path(index).wait_id());
}

bool is_waiting(const DriverSession& session) {
  return std::ranges::any_of(session.streams, &RequestStream::takes_locks);
}

}  // namespace

// A transaction cannot end while a group member waits. That edge is a member without a `wait_id`,
// whose rank is too low for a victim.
void forward_deadlock_probe(DriverSession& session, const proto::DeadlockProbe& probe) {
  record_blocked_wait(session, probe);
  forward_to_streams(session, probe);
  const DriverSession& first_member =
      session.lock_group ? *session.lock_group->members.front() : session;
  if (first_member.deadlock_probe_listener) first_member.deadlock_probe_listener();
  if (!session.lock_group || probe.path().empty()) return;
  for (DriverSession* group_member : session.lock_group->members) {
    // The undo of a statement does not release a lock that another member holds.
    if (group_member != &session) record_blocked_wait(*group_member, probe);
    if (group_member == &session || group_member->transaction.id == 0 || !is_waiting(*group_member))
      continue;
    proto::DeadlockProbe redirected = probe;
    redirected.set_target_transaction_id(group_member->transaction.id);
    if (!probe.has_confirmed_count()) {
      redirected.add_path()->set_transaction_id(session.transaction.id);
    } else if (probe.path(static_cast<int>(probe.confirmed_count() % probe.path_size()))
                   .wait_id() == 0) {
      redirected.set_confirmed_count(probe.confirmed_count() + 1);
    } else {
      continue;
    }
    forward_to_streams(*group_member, redirected);
  }
}

}  // namespace tessera
