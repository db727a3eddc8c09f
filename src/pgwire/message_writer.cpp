#include "pgwire/message_writer.h"

#include <string>

namespace tessera {

void write_error_message(ByteQueue& output, char type, std::string_view severity,
                         const SqlError& error) {
  MessageWriter writer(output, type);
  const auto write_field = [&](char code, std::string_view text) {
    if (!text.empty() || code == 'M') writer.write_byte(code).write_string(text);
  };
  write_field('S', severity);
  write_field('V', severity);
  write_field('C', format_sqlstate(error.sqlstate));
  write_field('M', error.message);
  write_field('D', error.detail);
  write_field('H', error.hint);
  if (error.position > 0) write_field('P', std::to_string(error.position));
  write_field('W', error.context);
  write_field('s', error.schema_name);
  write_field('t', error.table_name);
  write_field('c', error.column_name);
  write_field('d', error.data_type_name);
  write_field('n', error.constraint_name);
  write_field('R', error.routine);
  writer.write_byte('\0');
}

}  // namespace tessera
