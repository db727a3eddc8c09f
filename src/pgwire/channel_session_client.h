#pragma once

#include "pgwire/client_channel.h"
#include "pgwire/session.h"

namespace tessera {

// Encodes a session's output as backend messages, and reads its COPY input.
class ChannelSessionClient : public SessionClient {
 public:
  ChannelSessionClient(ClientChannel& channel, size_t max_message_size)
      : channel_(channel), output_(channel.get_output()), max_message_size_(max_message_size) {}

  void send_parameter_description(std::span<const uint32_t> type_oids) override;
  void send_row_description(std::span<const FieldDescription> fields) override;
  void send_no_data() override;
  void send_data_row(std::span<const WireValue> values) override;
  void send_command_complete(std::string_view command_tag) override;
  void send_empty_query_response() override;
  void send_portal_suspended() override;
  void send_parameter_status(std::string_view name, std::string_view value) override;
  void send_notice(NoticeSeverity severity, const SqlError& notice) override;
  void send_notification(int32_t process_id, std::string_view channel,
                         std::string_view payload) override;

  [[nodiscard]] bool is_output_full() const override { return channel_.is_output_full(); }
  Task<> flush_output() override;
  Task<bool> try_flush_output(TimePoint deadline) override;
  bool try_hold_cycle() override;
  void release_cycle() override { channel_.release_cycle(); }

  void send_copy_in_response(WireFormat format, size_t column_count) override;
  Task<std::optional<std::string_view>> read_copy_data() override;
  void send_copy_out_response(WireFormat format, size_t column_count) override;
  void send_copy_data(std::string_view data) override;
  void send_copy_done() override;
  void send_copy_both_response() override { send_copy_response('W', WireFormat::kText, 0); }
  [[nodiscard]] bool has_input() const override { return channel_.has_input(); }
  [[nodiscard]] uint64_t get_read_count() const override { return channel_.get_read_count(); }

  bool set_output_gate(OutputGate* gate) override {
    channel_.set_output_gate(gate);
    return true;
  }
  void set_interruption(const SqlError* error) override { channel_.set_interruption(error); }
  void set_stall_timeout(Duration timeout) override { channel_.set_stall_timeout(timeout); }
  void terminate_connection(const SqlError& error) override;

 private:
  void send_copy_response(char type, WireFormat format, size_t column_count);

  ClientChannel& channel_;
  ByteQueue& output_;
  const size_t max_message_size_;
};

}  // namespace tessera
