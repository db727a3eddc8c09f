#include "coordinator/commands/ddl/enums.h"

#include <numeric>

#include "catalog/entry_types.h"
#include "coordinator/commands/ddl/object_lookup.h"
#include "coordinator/commands/ddl/type_users.h"

namespace tessera {
namespace {

constexpr size_t kMaxLabelSize = 63;
constexpr size_t kMaxLabelCount = 10000;
// The distance between the positions of appended labels. Each insertion between two halves it.
constexpr int64_t kPositionGap = int64_t{1} << 48;

void validate_new_label(const EnumDefinition& definition, const std::string& label) {
  if (label.size() > kMaxLabelSize) {
    throw SqlError(SqlState::kInvalidName, R"(invalid enum label "{}")", label)
        .with_detail(fmt::format("Labels must be {} bytes or less.", kMaxLabelSize));
  }
  if (std::ranges::count(definition.labels, label, &EnumLabel::name) > 0) {
    throw SqlError(SqlState::kDuplicateObject, R"(enum label "{}" already exists)", label);
  }
}

size_t get_label_index(const EnumDefinition& definition, const std::string& label) {
  const auto match = std::ranges::find(definition.labels, label, &EnumLabel::name);
  if (match != definition.labels.end()) return match - definition.labels.begin();
  throw SqlError(SqlState::kInvalidParameterValue, R"("{}" is not an existing enum label)", label);
}

void insert_label(EnumDefinition& definition, size_t index, const std::string& label) {
  std::vector<EnumLabel>& labels = definition.labels;
  if (labels.size() == kMaxLabelCount) {
    throw SqlError(SqlState::kProgramLimitExceeded, "an enum can have at most {} labels",
                   kMaxLabelCount);
  }
  const int64_t position = labels.empty() ? 0
                           : index == 0   ? labels.front().position - kPositionGap
                           : index == labels.size()
                               ? labels.back().position + kPositionGap
                               : std::midpoint(labels[index - 1].position, labels[index].position);
  if (index > 0 && position == labels[index - 1].position) {
    throw SqlError(SqlState::kProgramLimitExceeded,
                   R"(no more enum labels can be inserted directly after "{}")",
                   labels[index - 1].name);
  }
  labels.insert(labels.begin() + static_cast<std::ptrdiff_t>(index), {label, position});
}

}  // namespace

Task<> reject_type_name_call(SessionCatalog& catalog, const SqlError& failure) {
  if (failure.cause != ErrorCause::kUndefinedUnaryFunction) co_return;
  const ast::TableName name{.name = failure.cause_data};
  if (!co_await catalog.find_type(name)) co_return;
  SqlError error(SqlState::kFeatureNotSupported,
                 R"(a function-style cast to type "{}" is not supported in this context)",
                 name.name);
  error.position = failure.position;
  throw std::move(error).with_hint("Use CAST or the :: operator.");
}

Task<> create_enum(SessionContext& session, const ast::CreateEnumStatement& statement) {
  RelationDescriptor entry = co_await prepare_type_entry(session, statement.name);
  EnumDefinition definition{make_type_identity(entry)};
  for (const std::string& label : statement.labels) {
    if (std::ranges::count(definition.labels, label, &EnumLabel::name) > 0) {
      throw SqlError(SqlState::kUniqueViolation, R"(enum label "{}" is used more than once)",
                     label);
    }
    validate_new_label(definition, label);
    insert_label(definition, definition.labels.size(), label);
  }
  entry.definition = TypeEntry{intern_enum_type(std::move(definition))};
  co_await session.catalog.insert_entry(std::move(entry));
}

Task<> alter_enum(SessionContext& session, const ast::AlterEnumStatement& statement) {
  const DescriptorPtr entry =
      co_await lock_object(session, statement.object, /*requires_kind=*/true);
  EnumDefinition definition = get_enum_definition(entry->get_defined_type());
  if (statement.if_not_exists &&
      std::ranges::count(definition.labels, statement.label, &EnumLabel::name) > 0) {
    send_skip_notice(session, {SqlState::kDuplicateObject, R"(enum label "{}" already exists)",
                               statement.label});
    co_return;
  }
  if (statement.old_label) {
    const size_t index = get_label_index(definition, *statement.old_label);
    validate_new_label(definition, statement.label);
    definition.labels[index].name = statement.label;
  } else {
    validate_new_label(definition, statement.label);
    insert_label(definition,
                 statement.neighbor
                     ? get_label_index(definition, *statement.neighbor) + statement.is_after
                     : definition.labels.size(),
                 statement.label);
  }
  co_await replace_type(session, entry, *entry, intern_enum_type(std::move(definition)));
}

}  // namespace tessera
