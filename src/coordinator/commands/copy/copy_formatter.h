#pragma once

#include <span>
#include <string>

#include "coordinator/commands/copy/copy_options.h"
#include "pgwire/session.h"

// The output of COPY TO. Each function appends to `output`, possibly nothing.
namespace tessera {

void append_copy_header(const CopyOptions& options, std::string& output);
// `fields` has one value for each column, in the binary format exactly for CopyFormat::kBinary.
void append_copy_row(const CopyOptions& options, std::span<const WireValue> fields,
                     std::string& output);
void append_copy_trailer(const CopyOptions& options, std::string& output);

}  // namespace tessera
