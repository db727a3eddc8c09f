#pragma once

#include "pgwire/session.h"

namespace tessera {

// The client of a session that the server runs for itself. It discards all messages.
class NullClient : public SessionClient {
 public:
  void send_parameter_description(std::span<const uint32_t> /*type_oids*/) override {}
  void send_row_description(std::span<const FieldDescription> /*fields*/) override {}
  void send_no_data() override {}
  void send_data_row(std::span<const WireValue> /*values*/) override {}
  void send_command_complete(std::string_view /*command_tag*/) override {}
  void send_empty_query_response() override {}
  void send_portal_suspended() override {}
  void send_parameter_status(std::string_view /*name*/, std::string_view /*value*/) override {}
  void send_notice(NoticeSeverity /*severity*/, const SqlError& /*notice*/) override {}
  [[nodiscard]] bool is_output_full() const override { return false; }
  Task<> flush_output() override { co_return; }
  void send_copy_in_response(WireFormat /*format*/, size_t /*column_count*/) override {}
  Task<std::optional<std::string_view>> read_copy_data() override { co_return std::nullopt; }
  void send_copy_out_response(WireFormat /*format*/, size_t /*column_count*/) override {}
  void send_copy_data(std::string_view /*data*/) override {}
  void send_copy_done() override {}
  void terminate_connection(const SqlError& /*error*/) override {}
};

}  // namespace tessera
