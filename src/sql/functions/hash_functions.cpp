#include "sql/functions/registry_builder.h"
#include "types/postgres_hash.h"

// hashtext and hashtextextended, with which applications derive the keys of advisory locks.
namespace tessera {

void register_hash_functions(RegistryBuilder& builder) {
  using enum TypeId;
  builder.add_function("hashtext", {kText}, kInt4, [](std::string_view text) {
    return static_cast<int32_t>(compute_postgres_hash(text, 0));
  });
  builder.add_function("hashtextextended", {kText, kInt8}, kInt8, kFunction<compute_postgres_hash>);
}

}  // namespace tessera
