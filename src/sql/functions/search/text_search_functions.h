#pragma once

#include "sql/functions/registry_builder.h"

// The parts of register_text_search_functions.
namespace tessera {

// Those that parse documents or apply dictionaries.
void register_document_functions(RegistryBuilder& builder);
void register_text_vector_functions(RegistryBuilder& builder);

}  // namespace tessera
