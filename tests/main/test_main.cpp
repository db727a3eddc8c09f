#include <gmock/gmock.h>

#include "simulation/environment.h"

int main(int argument_count, char** arguments) {
  // RapidCheck reads its seed only from RC_PARAMS. A value that is already set takes precedence.
  const std::string parameters =
      "seed=" + std::to_string(tessera::read_variable("TESSERA_FIRST_SEED", 1));
  setenv("RC_PARAMS", parameters.c_str(), 0);  // NOLINT(concurrency-mt-unsafe)
  testing::InitGoogleMock(&argument_count, arguments);
  return RUN_ALL_TESTS();
}
