#include "cli/certificate_watcher.h"

#include <spdlog/spdlog.h>

#include <chrono>
#include <condition_variable>
#include <filesystem>
#include <mutex>
#include <stdexcept>
#include <utility>

#include "cli/local_files.h"
#include "cli/tls_options.h"
#include "common/metrics.h"
#include "runtime/tls_context.h"

namespace tessera {
namespace {

constexpr std::chrono::seconds kPollInterval{1};

class CertificateWatcher {
 public:
  CertificateWatcher(std::shared_ptr<TlsContext> context, std::string directory,
                     std::string certified_address)
      : context_(std::move(context)),
        directory_(std::move(directory)),
        certified_address_(std::move(certified_address)) {}

  void operator()(const std::stop_token& stop_token) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any wakeup;
    std::string last_error;
    do {
      try {
        reload_changed_files();
        last_error.clear();
      } catch (const std::runtime_error& error) {
        if (std::exchange(last_error, error.what()) != error.what())
          spdlog::warn("keeping the previous certificates: {}", error.what());
      }
      get_gauge("certificate_expiry_timestamp_seconds", "When the node's certificate expires.")
          .Set(static_cast<double>(context_->get_expiry_time()));
    } while (!wakeup.wait_for(lock, stop_token, kPollInterval,
                              [&] { return stop_token.stop_requested(); }));
  }

 private:
  void reload_changed_files() {
    std::string contents;
    for (const char* name : {kAuthorityCertificateFileName, kNodeCertificateFileName})
      contents += read_file(std::filesystem::path(directory_) / name);
    if (contents == loaded_contents_) return;
    const std::shared_ptr<TlsContext> loaded = load_tls_context(directory_);
    if (!certified_address_.empty()) loaded->require_certified_address(certified_address_);
    context_->adopt_certificates(*loaded);
    if (!std::exchange(loaded_contents_, contents).empty())
      spdlog::info("reloaded the certificates");
  }

  std::shared_ptr<TlsContext> context_;
  std::string directory_;
  std::string certified_address_;
  std::string loaded_contents_;
};

}  // namespace

std::jthread watch_certificates(std::shared_ptr<TlsContext> context, std::string directory,
                                std::string certified_address) {
  return std::jthread(
      CertificateWatcher(std::move(context), std::move(directory), std::move(certified_address)));
}

}  // namespace tessera
