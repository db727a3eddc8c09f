#include "types/network_address.h"

#include <arpa/inet.h>

#include "types/text_scanning.h"

// A value is the size of the address, its network, the prefix length and the address.
namespace tessera {
namespace {

constexpr size_t kIpv4Size = 4;
constexpr size_t kIpv6Size = 16;
// The address families of the binary format.
constexpr char kIpv4Family = 2;
constexpr char kIpv6Family = 3;

// Returns up to four bytes, or none if `text` is invalid. Unlike inet_pton, it allows leading
// zeros.
std::string parse_octets(std::string_view text) {
  std::string bytes;
  do {
    const std::optional<int64_t> octet = parse_digits(consume_digits(text));
    if (!octet || *octet > UINT8_MAX || bytes.size() == kIpv4Size) return "";
    bytes += static_cast<char>(*octet);
  } while (consume_character(text, '.'));
  return text.empty() ? bytes : "";
}

// The prefix length of a cidr without one follows from the class of its first byte.
size_t infer_prefix_length(std::string_view octets) {
  const auto first = static_cast<uint8_t>(octets[0]);
  if (first == 224 && octets.size() == 1) return 4;
  const size_t class_length = first >= 240   ? 32
                              : first >= 224 ? 8
                              : first >= 192 ? 24
                              : first >= 128 ? 16
                                             : 8;
  return std::max(class_length, 8 * octets.size());
}

Value check_host_bits(const NetworkAddress& address, TypeId type_id, SqlState sqlstate) {
  if (type_id == TypeId::kCidr && address.fill_host_bits(false).bytes != address.bytes) {
    throw SqlError(sqlstate, "invalid cidr value: \"{}\"", address.format_text(true))
        .with_detail("Value has bits set to right of mask.");
  }
  return address.to_value();
}

}  // namespace

NetworkAddress NetworkAddress::from_value(const Value& value) {
  const std::string_view bytes = value.get_string();
  const size_t size = bytes.size() / 2 - 1;
  return {std::string(bytes.substr(size + 2)), static_cast<uint8_t>(bytes[size + 1])};
}

Value NetworkAddress::to_value() const {
  return Value::from_string(static_cast<char>(bytes.size()) + fill_host_bits(false).bytes +
                            static_cast<char>(prefix_length) + bytes);
}

NetworkAddress NetworkAddress::fill_host_bits(bool bit) const {
  NetworkAddress result = *this;
  for (size_t index = prefix_length / 8; index < bytes.size(); ++index) {
    const int mask = index == prefix_length / 8 ? 0xFF >> prefix_length % 8 : 0xFF;
    result.bytes[index] = static_cast<char>(bit ? bytes[index] | mask : bytes[index] & ~mask);
  }
  return result;
}

std::string NetworkAddress::format_text(bool has_prefix_length) const {
  char text[INET6_ADDRSTRLEN] = "";
  inet_ntop(bytes.size() == kIpv4Size ? AF_INET : AF_INET6, bytes.data(), text, sizeof(text));
  return has_prefix_length ? fmt::format("{}/{}", text, prefix_length) : text;
}

Value parse_address_text(std::string_view text, TypeId type_id) {
  const std::string_view type_name = get_type_info(type_id).name;
  std::string_view input = text;
  const std::string host(consume_while(input, [](char character) { return character != '/'; }));
  const bool has_prefix = consume_character(input, '/');
  const std::optional<int64_t> prefix_length = parse_digits(consume_digits(input));
  if (!input.empty() || has_prefix != prefix_length.has_value())
    throw_invalid_syntax(type_name, text);
  NetworkAddress address{std::string(kIpv6Size, '\0'),
                         static_cast<size_t>(prefix_length.value_or(8 * kIpv6Size))};
  if (host.find(':') == std::string::npos) {
    address.bytes = parse_octets(host);
    if (address.bytes.empty()) throw_invalid_syntax(type_name, text);
    if (!has_prefix)
      address.prefix_length =
          type_id == TypeId::kCidr ? infer_prefix_length(address.bytes) : 8 * kIpv4Size;
    if (type_id == TypeId::kInet && address.prefix_length / 8 > address.bytes.size())
      throw_invalid_syntax(type_name, text);
    address.bytes.resize(kIpv4Size);
  } else if (inet_pton(AF_INET6, host.c_str(), address.bytes.data()) != 1) {
    throw_invalid_syntax(type_name, text);
  }
  if (address.prefix_length > address.get_bit_count()) throw_invalid_syntax(type_name, text);
  return check_host_bits(address, type_id, SqlState::kInvalidTextRepresentation);
}

Value parse_address_binary(std::string_view bytes, TypeId type_id) {
  const size_t size = bytes.starts_with(kIpv4Family)   ? kIpv4Size
                      : bytes.starts_with(kIpv6Family) ? kIpv6Size
                                                       : 0;
  if (size == 0 || bytes.size() != 4 + size || static_cast<uint8_t>(bytes[1]) > 8 * size ||
      static_cast<uint8_t>(bytes[3]) != size) {
    throw SqlError(SqlState::kInvalidBinaryRepresentation, "invalid external \"{}\" value",
                   get_type_info(type_id).name);
  }
  return check_host_bits({std::string(bytes.substr(4)), static_cast<uint8_t>(bytes[1])}, type_id,
                         SqlState::kInvalidBinaryRepresentation);
}

void append_address_text(const Value& value, TypeId type_id, std::string& output) {
  const NetworkAddress address = NetworkAddress::from_value(value);
  output += address.format_text(type_id == TypeId::kCidr ||
                                address.prefix_length < address.get_bit_count());
}

void append_address_binary(const Value& value, TypeId type_id, std::string& output) {
  const NetworkAddress address = NetworkAddress::from_value(value);
  output += {address.bytes.size() == kIpv4Size ? kIpv4Family : kIpv6Family,
             static_cast<char>(address.prefix_length), static_cast<char>(type_id == TypeId::kCidr),
             static_cast<char>(address.bytes.size())};
  output += address.bytes;
}

}  // namespace tessera
