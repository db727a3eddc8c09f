#include <fuzzer/FuzzedDataProvider.h>

#include "common/check.h"
#include "coordinator/commands/copy/copy_parser.h"

namespace tessera {
namespace {

// Returns all fields, followed by the error message if there is one.
std::string parse_input(const CopyOptions& options, std::string_view input, size_t chunk_size) {
  CopyRecordReader reader(options);
  CopyFieldSplitter splitter(options);
  std::string outcome;
  const auto collect_rows = [&] {
    while (const auto record = reader.read_record()) {
      splitter.split_record(*record);
      for (const WireValue& field : splitter.get_fields()) {
        outcome += field ? fmt::format("{}:{}", field->size(), *field) : "NULL";
      }
    }
  };
  try {
    for (size_t offset = 0; offset < input.size(); offset += chunk_size) {
      reader.append_input(input.substr(offset, chunk_size));
      collect_rows();
    }
    reader.finish_input();
    collect_rows();
  } catch (const SqlError& error) {
    outcome += error.message;
  }
  return outcome;
}

}  // namespace
}  // namespace tessera

// Checks that the COPY parser's outcome does not depend on the size of the input's chunks.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider provider(data, size);
  const tessera::CopyOptions options{
      .format = static_cast<tessera::CopyFormat>(provider.ConsumeIntegralInRange(0, 2)),
      .header = static_cast<tessera::CopyHeader>(provider.ConsumeIntegralInRange(0, 2)),
      .delimiter = provider.PickValueInArray({',', '\t'}),
      .escape = provider.PickValueInArray({'"', '\\'}),
      .null_text = provider.PickValueInArray({"", "\\N"}),
      .columns = std::vector<tessera::CopyColumn>(provider.ConsumeIntegralInRange(0, 3))};
  const size_t chunk_size = provider.ConsumeIntegralInRange(1, 8);
  const std::string input = provider.ConsumeRemainingBytesAsString();
  TESSERA_CHECK(tessera::parse_input(options, input, chunk_size) ==
                    tessera::parse_input(options, input, input.size() + 1),
                "the outcome differs with chunk_size {}", chunk_size);
  return 0;
}
