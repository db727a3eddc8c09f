#include <algorithm>

#include "common/sql_error.h"
#include "sql/functions/quoting.h"
#include "sql/functions/registry_builder.h"
#include "types/text_scanning.h"
#include "types/utf8.h"

// format and quote_*.
namespace tessera {
namespace {

using enum TypeId;
using Values = std::span<const Value>;

std::string quote_nullable(const Value& text) {
  return text.is_null() ? "NULL" : quote_literal(text.get_string());
}

class TextFormatter {
 public:
  TextFormatter(std::string_view format, Values arguments)
      : input_(format), arguments_(arguments) {}

  std::string format_text() && {
    while (true) {
      output_ += consume_while(input_, [](char character) { return character != '%'; });
      if (!consume_character(input_, '%')) return std::move(output_);
      if (consume_character(input_, '%')) {
        output_ += '%';
      } else {
        append_specifier();
      }
    }
  }

 private:
  [[noreturn]] static void fail_formatting(std::string_view message) {
    throw SqlError(SqlState::kInvalidParameterValue, "{}", message);
  }

  int64_t consume_number() {
    const std::string_view digits = consume_digits(input_);
    const int64_t number = digits.empty() ? 0 : parse_digits(digits).value_or(INT64_MAX);
    if (number > INT32_MAX)
      throw SqlError(SqlState::kNumericValueOutOfRange, "number is out of range");
    return number;
  }

  // Consumes "n$" and returns n, or returns 0.
  size_t consume_position() {
    const std::string_view start = input_;
    const int64_t position = consume_number();
    if (input_.size() == start.size() || !consume_character(input_, '$')) {
      input_ = start;
      return 0;
    }
    if (position == 0)
      fail_formatting("format specifies argument 0, but arguments are numbered from 1");
    return position;
  }

  const Value& take_argument(size_t position) {
    if (position > 0) next_index_ = position - 1;
    if (next_index_ >= arguments_.size()) fail_formatting("too few arguments for format()");
    return arguments_[next_index_++];
  }

  void append_specifier() {
    const size_t position = consume_position();
    const bool has_minus_flag =
        !consume_while(input_, [](char character) { return character == '-'; }).empty();
    int64_t width = 0;
    if (!consume_character(input_, '*')) {
      width = consume_number();
    } else if (const Value& argument = take_argument(consume_position()); !argument.is_null()) {
      width = parse_text_value(argument.get_string(), kInt4, {}).get_integer();
    }
    const std::string_view type = consume_first_character(input_);
    if (type != "s" && type != "I" && type != "L") {
      fail_formatting(type.empty()
                          ? "unterminated format() type specifier"
                          : fmt::format("unrecognized format() type specifier \"{}\"", type));
    }
    const Value& argument = take_argument(position);
    if (type == "I" && argument.is_null()) {
      throw SqlError(SqlState::kNullValueNotAllowed,
                     "null values cannot be formatted as an SQL identifier");
    }
    const std::string text = type == "L"   ? quote_nullable(argument)
                             : type == "I" ? quote_identifier(argument.get_string())
                                           : std::string(argument.get_string());
    const size_t padding_size =
        std::max<int64_t>(std::abs(width) - static_cast<int64_t>(count_characters(text)), 0);
    check_value_size(output_.size() + text.size() + padding_size);
    const bool is_left_aligned = has_minus_flag || width < 0;
    output_.append(is_left_aligned ? 0 : padding_size, ' ')
        .append(text)
        .append(is_left_aligned ? padding_size : 0, ' ');
  }

  std::string_view input_;
  Values arguments_;
  size_t next_index_ = 0;
  std::string output_;
};

Value format_text(const Value& format, Values arguments) {
  return format.is_null()
             ? Value()
             : Value::from_string(TextFormatter(format.get_string(), arguments).format_text());
}

template <bool kIsNull>
int64_t count_arguments(Values arguments) {
  return std::ranges::count(arguments, kIsNull, &Value::is_null);
}

}  // namespace

void register_text_formatting(RegistryBuilder& builder) {
  builder.add_lenient_function("format", {kText}, kText, kFunction<format_text>);
  builder.add_lenient_function("format", {kText, kAny}, kText, kFunction<format_text>).is_variadic =
      true;
  builder.add_function("quote_ident", {kText}, kText, kFunction<quote_identifier>);
  for (const TypeId type : {kText, kAny}) {
    builder.add_function("quote_literal", {type}, kText, kFunction<quote_nullable>);
    builder.add_lenient_function("quote_nullable", {type}, kText, kFunction<quote_nullable>);
  }
  // These cast to text, which differs from the output function only for booleans.
  builder.add_function("quote_literal", {kBool}, kText,
                       [](bool value) { return value ? "'true'" : "'false'"; });
  builder.add_lenient_function("quote_nullable", {kBool}, kText, [](const Value& value) {
    return value.is_null() ? "NULL" : value.get_bool() ? "'true'" : "'false'";
  });
  builder.add_lenient_function("num_nulls", {kAny}, kInt4, kFunction<count_arguments<true>>)
      .is_variadic = true;
  builder.add_lenient_function("num_nonnulls", {kAny}, kInt4, kFunction<count_arguments<false>>)
      .is_variadic = true;
}

}  // namespace tessera
