#pragma once

#include <memory>
#include <string>
#include <thread>

namespace tessera {

class TlsContext;

// Until the result is destroyed, loads the files of `directory` into `context` whenever they have
// changed and are valid, also for `certified_address` unless that is empty.
[[nodiscard]] std::jthread watch_certificates(std::shared_ptr<TlsContext> context,
                                              std::string directory, std::string certified_address);

}  // namespace tessera
