#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>
#include <curl/curl.h>
#include <fmt/core.h>
#include <openssl/sha.h>

#include <algorithm>
#include <boost/property_tree/xml_parser.hpp>
#include <mutex>
#include <sstream>

#include "cli/backup/backup_caller.h"
#include "cli/backup/object_store.h"

namespace tessera::backup {
namespace {

constexpr int kMaxHttpAttemptCount = 7;
constexpr std::chrono::milliseconds kFirstHttpRetryDelay{100};
// NOLINTBEGIN(google-runtime-int): libcurl takes these as long.
constexpr long kConnectTimeoutSeconds = 5;
constexpr long kStallTimeoutSeconds = 20;
using HttpStatus = long;
// NOLINTEND(google-runtime-int)

using CurlHandle = std::unique_ptr<CURL, decltype(&curl_easy_cleanup)>;
using XmlTree = boost::property_tree::ptree;

struct HttpResponse {
  // 0 if there is none. `body` then describes the failure.
  HttpStatus status = 0;
  std::string body;

  [[nodiscard]] bool is_transient() const { return status == 0 || status == 429 || status >= 500; }
};

std::string escape_url_part(std::string_view text) {
  const std::unique_ptr<char, decltype(&curl_free)> escaped(
      curl_easy_escape(nullptr, text.data(), static_cast<int>(text.size())), curl_free);
  return escaped.get();
}

std::string compute_payload_hash(std::string_view payload) {
  unsigned char digest[SHA256_DIGEST_LENGTH];
  SHA256(reinterpret_cast<const unsigned char*>(payload.data()), payload.size(), digest);
  return absl::BytesToHexString({reinterpret_cast<const char*>(digest), sizeof(digest)});
}

// Returns an empty tree for other text.
XmlTree parse_xml(const std::string& text) {
  XmlTree tree;
  std::istringstream input(text);
  try {
    read_xml(input, tree);
  } catch (const boost::property_tree::ptree_error&) {
    return {};
  }
  return tree;
}

// The rest of an error's body can repeat the request's credentials.
std::string get_error_code(const HttpResponse& response) {
  return parse_xml(response.body).get("Error.Code", "");
}

class S3Store final : public ObjectStore {
 public:
  S3Store(proto::BackupLocation location, std::stop_token stop_token)
      : location_(std::move(location)), stop_token_(std::move(stop_token)) {
    static std::once_flag initialization;
    std::call_once(initialization, curl_global_init, CURL_GLOBAL_DEFAULT);
    const std::string path = location_.url().substr(kS3Scheme.size()) + "/";
    const std::string bucket = path.substr(0, path.find('/'));
    prefix_ = path.substr(bucket.size() + 1);
    bucket_url_ =
        location_.endpoint().empty()
            ? fmt::format("https://{}.s3.{}.amazonaws.com", bucket, location_.region())
            : fmt::format("{}/{}", std::string(absl::StripSuffix(location_.endpoint(), "/")),
                          bucket);
  }

  void put_object(const std::string& name, std::string_view contents) override {
    check_response(send_request("PUT", make_path(name), contents), "write", name);
  }

  std::optional<std::string> get_object(const std::string& name) override {
    HttpResponse response = send_request("GET", make_path(name));
    if (response.status == 404 && get_error_code(response) == "NoSuchKey") return std::nullopt;
    check_response(response, "read", name);
    return std::move(response.body);
  }

  void delete_object(const std::string& name) override {
    check_response(send_request("DELETE", make_path(name)), "delete", name);
  }

  std::vector<std::string> list_objects_after(const std::string& start_name) override {
    std::vector<std::string> names;
    std::string continuation;
    const std::string start =
        start_name.empty() ? "" : "&start-after=" + escape_url_part(prefix_ + start_name);
    do {
      // libcurl signs the query as it is, so its parameters are in sorted order.
      const HttpResponse response =
          send_request("GET", fmt::format("/?{}list-type=2&prefix={}{}", continuation,
                                          escape_url_part(prefix_), start));
      check_response(response, "list", "");
      const XmlTree page = parse_xml(response.body).get_child("ListBucketResult");
      for (const auto& [tag, element] : page) {
        if (tag == "Contents")
          names.push_back(element.get<std::string>("Key").substr(prefix_.size()));
      }
      continuation =
          page.get("IsTruncated", false)
              ? fmt::format("continuation-token={}&",
                            escape_url_part(page.get<std::string>("NextContinuationToken")))
              : "";
    } while (!continuation.empty());
    // Some clients create an empty object for the prefix itself.
    std::erase(names, "");
    std::ranges::sort(names);
    return names;
  }

 private:
  [[nodiscard]] std::string make_path(const std::string& name) const {
    return "/" + absl::StrReplaceAll(escape_url_part(prefix_ + name), {{"%2F", "/"}});
  }

  void check_response(const HttpResponse& response, std::string_view action,
                      std::string_view name) const {
    if (response.status / 100 == 2) return;
    throw std::runtime_error(fmt::format(
        R"(could not {} "{}/{}": {})", action, location_.url(), name,
        response.status == 0
            ? response.body
            : fmt::format("HTTP status {} {}", response.status, get_error_code(response))));
  }

  HttpResponse send_request(const char* method, const std::string& path,
                            std::optional<std::string_view> body = std::nullopt) {
    for (int attempt_count = 1;; ++attempt_count) {
      HttpResponse response = try_request(method, bucket_url_ + path, body);
      if (!response.is_transient() || attempt_count == kMaxHttpAttemptCount) return response;
      sleep_unless_stopped(kFirstHttpRetryDelay * (1 << (attempt_count - 1)), stop_token_);
    }
  }

  HttpResponse try_request(const char* method, const std::string& url,
                           std::optional<std::string_view> body) {
    // Keeps its connection open.
    thread_local const CurlHandle kHandle(curl_easy_init(), curl_easy_cleanup);
    CURL* curl = kHandle.get();
    curl_easy_reset(curl);
    // The server verifies this hash of the body.
    const std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers(
        curl_slist_append(
            nullptr, ("x-amz-content-sha256: " + compute_payload_hash(body.value_or(""))).c_str()),
        curl_slist_free_all);
    if (!location_.session_token().empty()) {
      curl_slist_append(headers.get(),
                        ("x-amz-security-token: " + location_.session_token()).c_str());
    }
    if (body) {
      curl_slist_append(headers.get(), "content-type: application/octet-stream");
      curl_easy_setopt(curl, CURLOPT_POSTFIELDS, body->data());
      curl_easy_setopt(curl, CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(body->size()));
    }
    curl_easy_setopt(curl, CURLOPT_URL, url.c_str());
    curl_easy_setopt(curl, CURLOPT_PROTOCOLS_STR, "http,https");
    curl_easy_setopt(curl, CURLOPT_CUSTOMREQUEST, method);
    curl_easy_setopt(curl, CURLOPT_HTTPHEADER, headers.get());
    curl_easy_setopt(curl, CURLOPT_AWS_SIGV4,
                     fmt::format("aws:amz:{}:s3", location_.region()).c_str());
    curl_easy_setopt(curl, CURLOPT_USERNAME, location_.access_key_id().c_str());
    curl_easy_setopt(curl, CURLOPT_PASSWORD, location_.secret_access_key().c_str());
    curl_easy_setopt(curl, CURLOPT_NOSIGNAL, 1L);
    curl_easy_setopt(curl, CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
    curl_easy_setopt(curl, CURLOPT_LOW_SPEED_LIMIT, 1L);
    curl_easy_setopt(curl, CURLOPT_LOW_SPEED_TIME, kStallTimeoutSeconds);
    curl_easy_setopt(curl, CURLOPT_NOPROGRESS, 0L);
    curl_easy_setopt(curl, CURLOPT_XFERINFODATA, &stop_token_);
    curl_easy_setopt(curl, CURLOPT_XFERINFOFUNCTION, &poll_stop_token);
    HttpResponse response;
    curl_easy_setopt(curl, CURLOPT_WRITEDATA, &response.body);
    curl_easy_setopt(curl, CURLOPT_WRITEFUNCTION, &append_body);
    if (const CURLcode code = curl_easy_perform(curl); code != CURLE_OK)
      return {0, curl_easy_strerror(code)};
    curl_easy_getinfo(curl, CURLINFO_RESPONSE_CODE, &response.status);
    return response;
  }

  static size_t append_body(const char* data, size_t /*item_size*/, size_t size, void* body) {
    static_cast<std::string*>(body)->append(data, size);
    return size;
  }
  static int poll_stop_token(void* token, curl_off_t /*download_size*/,
                             curl_off_t /*downloaded_size*/, curl_off_t /*upload_size*/,
                             curl_off_t /*uploaded_size*/) {
    return static_cast<std::stop_token*>(token)->stop_requested() ? 1 : 0;
  }

  const proto::BackupLocation location_;
  std::stop_token stop_token_;
  std::string bucket_url_;
  // Empty, or ends with a slash.
  std::string prefix_;
};

}  // namespace

std::unique_ptr<ObjectStore> open_s3_store(const proto::BackupLocation& location,
                                           std::stop_token stop_token) {
  return std::make_unique<S3Store>(location, std::move(stop_token));
}

}  // namespace tessera::backup
