#include "coordinator/execution/portal.h"

namespace tessera {

void charge_portal(Portal& portal, std::shared_ptr<MemoryAccount> account) {
  // An estimate for the operators of a suspended query.
  constexpr size_t kExecutionSize = size_t{8} << 10;
  size_t byte_count = kExecutionSize + get_uncharged_size(*portal.statement->compiled);
  if (!portal.parameter_memory.charge) byte_count += get_row_memory_size(portal.parameters);
  portal.account_charge = std::make_unique<AccountCharge>(std::move(account), byte_count);
}

}  // namespace tessera
