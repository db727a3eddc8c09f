#include "common/check.h"
#include "coordinator/session/literals/literal_lexer.h"

// Checks that a shape has one parameter for each literal, and no literals left to extract.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  tessera::StatementShape shape;
  if (!tessera::extract_literals({reinterpret_cast<const char*>(data), size}, shape)) return 0;
  TESSERA_CHECK(
      shape.literals.size() == shape.type_oids.size() &&
          shape.text.find(fmt::format(" ${} ", shape.literals.size())) != std::string::npos,
      "the shape does not have {} parameters", shape.literals.size());
  tessera::StatementShape second_shape;
  TESSERA_CHECK(!tessera::extract_literals(shape.text, second_shape),
                "a text with parameters has a shape");
  return 0;
}
