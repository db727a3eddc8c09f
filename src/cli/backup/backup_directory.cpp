#include "cli/backup/backup_directory.h"

#include <fmt/core.h>
#include <xxhash.h>
#include <zstd.h>

#include <nlohmann/json.hpp>

#include "cli/local_files.h"
#include "common/check.h"

namespace tessera::backup {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BackupFile, name, size, checksum, last_row_hash, base_files)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TableBackup, copy_target, parts)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DatabaseBackup, name, definitions, completion, tables)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Manifest, roles, databases, base_directory,
                                                transaction_id)

namespace {

// In version 1, the scripts also create their databases and have psql's commands.
// Raise it whenever a release can write SQL or values that the one before it cannot load.
constexpr int kFormatVersion = 6;
constexpr const char* kManifestName = "manifest.json";
constexpr int kCompressionLevel = 1;
// The window covers a file and its dictionary.
constexpr int kIncrementalWindowLog = 24;

uint64_t compute_checksum(std::string_view bytes) {
  return XXH3_64bits(bytes.data(), bytes.size());
}

[[noreturn]] void throw_damage_error(const std::filesystem::path& path, std::string_view cause) {
  throw std::runtime_error(fmt::format(R"(backup file "{}" is damaged: {})", path.string(), cause));
}

}  // namespace

std::vector<BackupFile> TableBackup::list_files() const {
  std::vector<BackupFile> files;
  for (const auto& part : parts) files.insert(files.end(), part.begin(), part.end());
  return files;
}

std::vector<BackupFile> Manifest::list_files() const {
  std::vector<BackupFile> files = {roles};
  for (const DatabaseBackup& database : databases) {
    files.insert(files.end(), {database.definitions, database.completion});
    for (const TableBackup& table : database.tables) {
      std::ranges::move(table.list_files(), std::back_inserter(files));
    }
  }
  return files;
}

BackupFile BackupDirectory::add_file(std::string_view contents,
                                     std::span<const BackupFile> base_files) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                     ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, kCompressionLevel);
  const std::string dictionary = read_dictionary(base_files);
  if (!dictionary.empty()) {
    ZSTD_CCtx_setParameter(context.get(), ZSTD_c_enableLongDistanceMatching, 1);
    ZSTD_CCtx_setParameter(context.get(), ZSTD_c_windowLog, kIncrementalWindowLog);
    ZSTD_CCtx_refPrefix(context.get(), dictionary.data(), dictionary.size());
  }
  std::string frame(ZSTD_compressBound(contents.size()), '\0');
  const size_t frame_size =
      ZSTD_compress2(context.get(), frame.data(), frame.size(), contents.data(), contents.size());
  TESSERA_CHECK(ZSTD_isError(frame_size) == 0, "could not compress: {}",
                ZSTD_getErrorName(frame_size));
  frame.resize(frame_size);
  BackupFile file{.name = fmt::format("{:08}.zst", file_count_++),
                  .size = contents.size(),
                  .checksum = compute_checksum(frame),
                  .base_files = {base_files.begin(), base_files.end()}};
  replace_file(path_ / file.name, frame);
  return file;
}

void BackupDirectory::remove_file(const BackupFile& file) const {
  std::error_code ignored_error;
  std::filesystem::remove(path_ / file.name, ignored_error);
}

std::string BackupDirectory::read_dictionary(std::span<const BackupFile> base_files) const {
  const BackupDirectory base(base_path_);
  std::string dictionary;
  for (const BackupFile& file : base_files) dictionary += base.read_contents(file);
  return dictionary;
}

std::string BackupDirectory::read_contents(const BackupFile& file) const {
  const std::filesystem::path path = path_ / file.name;
  const std::string frame = read_file(path);
  if (compute_checksum(frame) != file.checksum) throw_damage_error(path, "checksum mismatch");
  std::string contents(file.size, '\0');
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                     ZSTD_freeDCtx);
  const std::string dictionary = read_dictionary(file.base_files);
  ZSTD_DCtx_refPrefix(context.get(), dictionary.data(), dictionary.size());
  if (ZSTD_decompressDCtx(context.get(), contents.data(), contents.size(), frame.data(),
                          frame.size()) != file.size) {
    throw_damage_error(path, "size mismatch");
  }
  return contents;
}

void BackupDirectory::write_manifest(const Manifest& manifest) const {
  const nlohmann::json contents = manifest;
  const nlohmann::json json = {{"format_version", kFormatVersion},
                               {"checksum", compute_checksum(contents.dump())},
                               {"contents", contents}};
  replace_file(path_ / kManifestName, json.dump(1) + "\n");
}

Manifest BackupDirectory::read_manifest() const {
  const std::filesystem::path path = path_ / kManifestName;
  if (!std::filesystem::exists(path)) {
    throw std::runtime_error(fmt::format(R"("{}" is not a complete backup: {} is missing)",
                                         path_.string(), kManifestName));
  }
  try {
    const auto json = nlohmann::json::parse(read_file(path));
    if (json.at("format_version") < 1 || json["format_version"] > kFormatVersion) {
      throw std::runtime_error(fmt::format(R"("{}" has format version {}; expected 1 to {})",
                                           path.string(), json["format_version"].dump(),
                                           kFormatVersion));
    }
    if (json.at("checksum") != compute_checksum(json.at("contents").dump())) {
      throw_damage_error(path, "checksum mismatch");
    }
    auto manifest = json["contents"].get<Manifest>();
    manifest.has_old_scripts = json["format_version"] == 1;
    manifest.has_users_text = json["format_version"] <= 2;
    manifest.is_legacy_dump = json["format_version"] <= 3;
    return manifest;
  } catch (const nlohmann::json::exception& error) {
    throw_damage_error(path, error.what());
  }
}

}  // namespace tessera::backup
