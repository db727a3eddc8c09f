#pragma once

#include <cstdint>
#include <string_view>

// The names of the functions that implement SQL syntax. The binder checks their arguments and gives
// each call its type. SQL cannot call a function whose name contains a space.
namespace tessera {

// (elements...) and (fields...)
inline constexpr std::string_view kMakeArray = "make array";
inline constexpr std::string_view kMakeRecord = "make record";
// (arrays...): an array with one more dimension.
inline constexpr std::string_view kStackArrays = "stack arrays";
// (array, subscripts...), and (record, one-based field number)
inline constexpr std::string_view kGetArrayElement = "get element";
// (array, lower bound, upper bound, ...)
inline constexpr std::string_view kGetArraySlice = "get slice";
// The same, with the assigned value after the array.
inline constexpr std::string_view kSetArrayElement = "set element";
inline constexpr std::string_view kSetArraySlice = "set slice";
inline constexpr int64_t kOmittedSliceBound = INT64_MIN;
// (name): its 64 bytes as a zero-based array of "char".
inline constexpr std::string_view kSplitName = "split name";
// (jsonb, value, path elements...)
inline constexpr std::string_view kSetJsonbElement = "set jsonb element";
// (record, whether the test is IS NULL rather than IS NOT NULL)
inline constexpr std::string_view kTestRecordFields = "test fields";
// (hash of the tree, result of encode_partitioning, all of its key columns...): the row's tableoid.
inline constexpr std::string_view kFindRowLeaf = "find row leaf";
// (value, marker): the value, or NULL if the marker is.
inline constexpr std::string_view kKeepIfPresent = "keep if present";
// (the columns of a primary key...): the row's ctid.
inline constexpr std::string_view kMakeRowAddress = "make row address";
// (a ctid, a ValueKind): the only column of the primary key, or NULL.
inline constexpr std::string_view kDecodeRowAddress = "decode row address";
// (stored key, shard): the ctid of a table without a primary key.
inline constexpr std::string_view kLocateRow = "locate row";
// (value, value): whether their representations are identical.
inline constexpr std::string_view kTestIdentity = "test identity";
// (value, schema, domain, the constraint or an empty string for NOT NULL): raises the violation.
inline constexpr std::string_view kRejectDomainValue = "reject domain value";
// (the name of a function): raises 42501, unless the name is NULL.
inline constexpr std::string_view kRejectFunctionCall = "reject function call";
// (whether a view has the row that ON CONFLICT would update, the view's name): true, or an error.
inline constexpr std::string_view kCheckViewRow = "check view row";
// (message): raises the violation of a row security policy.
inline constexpr std::string_view kRejectRow = "reject row";
// (whether the parameters in a conflict target select its arbiters): true, or an error.
inline constexpr std::string_view kCheckArbiter = "check arbiter";
inline constexpr std::string_view kMissingArbiterMessage =
    "there is no unique or exclusion constraint matching the ON CONFLICT specification";
// (array_agg of records, signature of an aggregate, sort keys, direct arguments...): runs the
// aggregate over the sorted records, whose first fields are its arguments. The sort keys are an
// array of encode_aggregate_sort_key.
inline constexpr std::string_view kRunAggregate = "run aggregate";
// (encoded proto::RoutineProgram, the routine's name, its inputs...): see routine_runner.h. The
// second is for a routine that is not IMMUTABLE.
inline constexpr std::string_view kRunRoutine = "run routine";
inline constexpr std::string_view kRunStableRoutine = "run stable routine";
// (date): the cast for a comparison. A date beyond the range of timestamps gives a value between
// the last timestamp and infinity.
inline constexpr std::string_view kDateAsTimestamp = "date as timestamp";
inline constexpr std::string_view kDateAsTimestamptz = "date as timestamptz";
// (date[]): the same for each element.
inline constexpr std::string_view kDatesAsTimestamps = "dates as timestamps";
inline constexpr std::string_view kDatesAsTimestamptzs = "dates as timestamptzs";
// The session function that gives aclexplode its rows, as four texts each.
inline constexpr std::string_view kAclResolverName = "tessera_resolve_acl";
// These take a linguistic Collation as an integer: see sql/binder/linguistic_order.h.
// (text, text, collation, ComparisonKind).
inline constexpr std::string_view kCompareCollated = "compare collated";
// (text, collation, the version that the collator must have or an empty string).
inline constexpr std::string_view kMakeSortKey = "make sort key";
// (key): its text.
inline constexpr std::string_view kDecodeSortKey = "decode sort key";
// (text, collation, LetterCase).
inline constexpr std::string_view kConvertLetterCase = "convert letter case";
// A function whose name has this prefix replaces the one without it for the collation "C".
inline constexpr std::string_view kAsciiFunctionPrefix = "ascii ";
// A regular expression with this prefix has only ASCII letters.
inline constexpr std::string_view kAsciiPatternPrefix = "(?a)";

constexpr int64_t encode_aggregate_sort_key(int64_t field_index, bool is_descending,
                                            bool is_nulls_first) {
  return field_index << 2 | (is_descending ? 2 : 0) | (is_nulls_first ? 1 : 0);
}

}  // namespace tessera
