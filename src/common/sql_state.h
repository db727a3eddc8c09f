#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace tessera {

// Packs a five-character SQLSTATE into six bits per character.
constexpr uint32_t encode_sqlstate(std::string_view code) {
  uint32_t encoded = 0;
  for (const char character : code) encoded = (encoded << 6) | (character - '0');
  return encoded;
}

enum class SqlState : uint32_t {
  kSuccessfulCompletion = encode_sqlstate("00000"),
  kWarning = encode_sqlstate("01000"),
  kConnectionFailure = encode_sqlstate("08006"),
  kTransactionResolutionUnknown = encode_sqlstate("08007"),
  kProtocolViolation = encode_sqlstate("08P01"),
  kFeatureNotSupported = encode_sqlstate("0A000"),
  kStackedDiagnosticsAccessedWithoutActiveHandler = encode_sqlstate("0Z002"),
  kCaseNotFound = encode_sqlstate("20000"),
  kCardinalityViolation = encode_sqlstate("21000"),
  kDataException = encode_sqlstate("22000"),
  kStringDataRightTruncation = encode_sqlstate("22001"),
  kNumericValueOutOfRange = encode_sqlstate("22003"),
  kNullValueNotAllowed = encode_sqlstate("22004"),
  kErrorInAssignment = encode_sqlstate("22005"),
  kInvalidDatetimeFormat = encode_sqlstate("22007"),
  kDatetimeFieldOverflow = encode_sqlstate("22008"),
  kInvalidTimeZoneDisplacementValue = encode_sqlstate("22009"),
  kZeroLengthCharacterString = encode_sqlstate("2200F"),
  kSequenceGeneratorLimitExceeded = encode_sqlstate("2200H"),
  kSubstringError = encode_sqlstate("22011"),
  kDivisionByZero = encode_sqlstate("22012"),
  kInvalidUseOfEscapeCharacter = encode_sqlstate("2200C"),
  kInvalidPrecedingOrFollowingSize = encode_sqlstate("22013"),
  kInvalidArgumentForNtile = encode_sqlstate("22014"),
  kIntervalFieldOverflow = encode_sqlstate("22015"),
  kInvalidArgumentForNthValue = encode_sqlstate("22016"),
  kInvalidRegularExpression = encode_sqlstate("2201B"),
  kInvalidArgumentForLogarithm = encode_sqlstate("2201E"),
  kInvalidArgumentForPowerFunction = encode_sqlstate("2201F"),
  kInvalidArgumentForWidthBucketFunction = encode_sqlstate("2201G"),
  kInvalidRowCountInLimitClause = encode_sqlstate("2201W"),
  kInvalidRowCountInResultOffsetClause = encode_sqlstate("2201X"),
  kCharacterNotInRepertoire = encode_sqlstate("22021"),
  kInvalidParameterValue = encode_sqlstate("22023"),
  kInvalidEscapeSequence = encode_sqlstate("22025"),
  kArraySubscriptError = encode_sqlstate("2202E"),
  kInvalidJsonSubscript = encode_sqlstate("22033"),
  kNonNumericJsonItem = encode_sqlstate("22036"),
  kSingletonJsonItemRequired = encode_sqlstate("22038"),
  kJsonArrayNotFound = encode_sqlstate("22039"),
  kJsonMemberNotFound = encode_sqlstate("2203A"),
  kJsonNumberNotFound = encode_sqlstate("2203B"),
  kJsonObjectNotFound = encode_sqlstate("2203C"),
  kInvalidTextRepresentation = encode_sqlstate("22P02"),
  kInvalidBinaryRepresentation = encode_sqlstate("22P03"),
  kBadCopyFileFormat = encode_sqlstate("22P04"),
  kUntranslatableCharacter = encode_sqlstate("22P05"),
  kNotNullViolation = encode_sqlstate("23502"),
  kForeignKeyViolation = encode_sqlstate("23503"),
  kUniqueViolation = encode_sqlstate("23505"),
  kCheckViolation = encode_sqlstate("23514"),
  kExclusionViolation = encode_sqlstate("23P01"),
  kInvalidCursorState = encode_sqlstate("24000"),
  kInvalidTransactionState = encode_sqlstate("25000"),
  kActiveSqlTransaction = encode_sqlstate("25001"),
  kReadOnlySqlTransaction = encode_sqlstate("25006"),
  kNoActiveSqlTransaction = encode_sqlstate("25P01"),
  kInFailedSqlTransaction = encode_sqlstate("25P02"),
  kIdleInTransactionSessionTimeout = encode_sqlstate("25P03"),
  kInvalidSqlStatementName = encode_sqlstate("26000"),
  kTriggeredDataChangeViolation = encode_sqlstate("27000"),
  kInvalidAuthorizationSpecification = encode_sqlstate("28000"),
  kInvalidPassword = encode_sqlstate("28P01"),
  kDependentObjectsStillExist = encode_sqlstate("2BP01"),
  kInvalidTransactionTermination = encode_sqlstate("2D000"),
  kFunctionExecutedNoReturnStatement = encode_sqlstate("2F005"),
  kInvalidCursorName = encode_sqlstate("34000"),
  kInvalidSavepointSpecification = encode_sqlstate("3B001"),
  kInvalidCatalogName = encode_sqlstate("3D000"),
  kInvalidSchemaName = encode_sqlstate("3F000"),
  kSerializationFailure = encode_sqlstate("40001"),
  kDeadlockDetected = encode_sqlstate("40P01"),
  kInsufficientPrivilege = encode_sqlstate("42501"),
  kSyntaxError = encode_sqlstate("42601"),
  kInvalidColumnDefinition = encode_sqlstate("42611"),
  kInvalidName = encode_sqlstate("42602"),
  kDuplicateColumn = encode_sqlstate("42701"),
  kAmbiguousColumn = encode_sqlstate("42702"),
  kUndefinedColumn = encode_sqlstate("42703"),
  kUndefinedObject = encode_sqlstate("42704"),
  kReservedName = encode_sqlstate("42939"),
  kDuplicateDatabase = encode_sqlstate("42P04"),
  kAmbiguousAlias = encode_sqlstate("42P09"),
  kDuplicateSchema = encode_sqlstate("42P06"),
  kInvalidCursorDefinition = encode_sqlstate("42P11"),
  kInvalidObjectDefinition = encode_sqlstate("42P17"),
  kDuplicateObject = encode_sqlstate("42710"),
  kDuplicateAlias = encode_sqlstate("42712"),
  kAmbiguousFunction = encode_sqlstate("42725"),
  kGroupingError = encode_sqlstate("42803"),
  kInvalidFunctionDefinition = encode_sqlstate("42P13"),
  kDatatypeMismatch = encode_sqlstate("42804"),
  kWrongObjectType = encode_sqlstate("42809"),
  kInvalidForeignKey = encode_sqlstate("42830"),
  kCannotCoerce = encode_sqlstate("42846"),
  kUndefinedFunction = encode_sqlstate("42883"),
  kGeneratedAlways = encode_sqlstate("428C9"),
  kUndefinedTable = encode_sqlstate("42P01"),
  kUndefinedParameter = encode_sqlstate("42P02"),
  kDuplicateCursor = encode_sqlstate("42P03"),
  kDuplicatePreparedStatement = encode_sqlstate("42P05"),
  kDuplicateTable = encode_sqlstate("42P07"),
  kAmbiguousParameter = encode_sqlstate("42P08"),
  kInvalidColumnReference = encode_sqlstate("42P10"),
  kInvalidTableDefinition = encode_sqlstate("42P16"),
  kIndeterminateDatatype = encode_sqlstate("42P18"),
  kInvalidRecursion = encode_sqlstate("42P19"),
  kWindowingError = encode_sqlstate("42P20"),
  kDiskFull = encode_sqlstate("53100"),
  kOutOfMemory = encode_sqlstate("53200"),
  kTooManyConnections = encode_sqlstate("53300"),
  kConfigurationLimitExceeded = encode_sqlstate("53400"),
  kProgramLimitExceeded = encode_sqlstate("54000"),
  kStatementTooComplex = encode_sqlstate("54001"),
  kTooManyColumns = encode_sqlstate("54011"),
  kTooManyArguments = encode_sqlstate("54023"),
  kObjectNotInPrerequisiteState = encode_sqlstate("55000"),
  kObjectInUse = encode_sqlstate("55006"),
  kCannotChangeRuntimeParameter = encode_sqlstate("55P02"),
  kLockNotAvailable = encode_sqlstate("55P03"),
  kQueryCanceled = encode_sqlstate("57014"),
  kAdminShutdown = encode_sqlstate("57P01"),
  kCannotConnectNow = encode_sqlstate("57P03"),
  kIoError = encode_sqlstate("58030"),
  kSnapshotTooOld = encode_sqlstate("72000"),
  kRaiseException = encode_sqlstate("P0001"),
  kNoDataFound = encode_sqlstate("P0002"),
  kTooManyRows = encode_sqlstate("P0003"),
  kAssertFailure = encode_sqlstate("P0004"),
  kInternalError = encode_sqlstate("XX000"),
  kDataCorrupted = encode_sqlstate("XX001"),
  kIndexCorrupted = encode_sqlstate("XX002"),

  // Internal codes, which never reach a client.
  // The plan was made for another version of a relation: plan again.
  kStalePlan = encode_sqlstate("TS001"),
  // A reference table or a subquery has too many rows for the workers: run the plan's fallback.
  kBroadcastTooLarge = encode_sqlstate("TS040"),
  // The receiver is not the shard's primary in the request's epoch, and the request had no effect.
  kNotPrimary = encode_sqlstate("TS002"),
  // The shard is being handed to another primary, and the request had no effect.
  kShardDraining = encode_sqlstate("TS003"),
};

// Returns the five-character code of `sqlstate`.
inline std::string format_sqlstate(SqlState sqlstate) {
  std::string code;
  for (int shift = 24; shift >= 0; shift -= 6) {
    code += static_cast<char>('0' + ((static_cast<uint32_t>(sqlstate) >> shift) & 0x3F));
  }
  return code;
}

}  // namespace tessera
