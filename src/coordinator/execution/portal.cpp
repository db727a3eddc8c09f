#include "coordinator/execution/portal.h"

namespace tessera {
namespace {

size_t compute_idle_size(const Portal& portal) {
  return get_uncharged_size(*portal.statement->compiled) +
         (portal.parameter_memory.charge ? 0 : get_row_memory_size(portal.parameters));
}

}  // namespace

void charge_portal(Portal& portal, std::shared_ptr<MemoryAccount> account, bool can_stay_open) {
  // Neither the coordinator nor the workers charge this much of a query's sorts and batches.
  constexpr size_t kSuspendedQuerySize = size_t{256} << 10;
  if (!portal.account_charge)
    portal.account_charge = std::make_unique<AccountCharge>(std::move(account));
  portal.account_charge->set_size(compute_idle_size(portal) +
                                  (can_stay_open ? kSuspendedQuerySize : 0));
}

void shrink_portal_charge(Portal& portal) {
  if (portal.account_charge) portal.account_charge->shrink_to(compute_idle_size(portal));
}

}  // namespace tessera
