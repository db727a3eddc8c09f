#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "sql/executor/execution_context.h"
#include "sql/fragment/fragment_codec.h"

// The data that a coordinator and a fragment exchange, built from the encodings of
// types/row_codec.h. kFragmentFormatVersion covers these formats.
//
//   ShardRequest::arguments   encode_arguments, or empty to check only the relation's version
//   input of an Insert        for each row: its ordinal (encode_value), then the row
//   input of a keyed Scan     for each row: its key, then its input variables (encode_value)
//   result batch              the affected row count (4 bytes), then the rows
namespace tessera {

// Encodes the function context, the limits, and the parameters and subquery results of `fragment`.
std::string encode_arguments(const Fragment& fragment, ExecutionContext& context);
// Fills in `context`, whose `access` is set.
void decode_arguments(std::string_view arguments, const FragmentProgram& program,
                      ExecutionContext& context);

// Rows are appended to the empty string `batch` between these two calls. The second one takes the
// affected row count and the reference changes from `context`. A batch with nothing becomes empty.
void begin_result_batch(std::string& batch);
void finish_result_batch(ExecutionContext& context, std::string& batch);

struct ResultBatchParts {
  uint32_t affected_row_count = 0;
  std::string_view rows;
  std::string_view reference_changes;
};
ResultBatchParts split_result_batch(std::string_view batch);
// Adds the affected row count and the reference changes to the coordinator's `context`, and returns
// the rows.
std::string_view open_result_batch(std::string_view batch, ExecutionContext& context);

}  // namespace tessera
