#include "coordinator/execution/portal.h"

namespace tessera {

void charge_portal(Portal& portal, std::shared_ptr<MemoryAccount> account, bool can_stay_open) {
  // Neither the coordinator nor the workers charge this much of a query's sorts and batches.
  constexpr size_t kSuspendedQuerySize = size_t{256} << 10;
  size_t byte_count = get_uncharged_size(*portal.statement->compiled);
  if (can_stay_open) byte_count += kSuspendedQuerySize;
  if (!portal.parameter_memory.charge) byte_count += get_row_memory_size(portal.parameters);
  portal.account_charge = std::make_unique<AccountCharge>(std::move(account), byte_count);
}

}  // namespace tessera
