#include "cli/backup/sql_text/backup_directory.h"

#include <fmt/core.h>
#include <xxhash.h>
#include <zstd.h>

#include <nlohmann/json.hpp>

#include "cli/local_files.h"

namespace tessera::backup {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BackupFile, name, size, checksum, base_files)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TableBackup, copy_target, parts)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DatabaseBackup, name, definitions, completion, tables)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Manifest, roles, databases, base_directory,
                                                transaction_id)

namespace {

// In version 1, the scripts also create their databases and have psql's commands.
constexpr int kFormatVersion = 6;
constexpr const char* kTextManifestName = "manifest.json";

uint64_t compute_checksum(std::string_view bytes) {
  return XXH3_64bits(bytes.data(), bytes.size());
}

[[noreturn]] void throw_damage_error(const std::filesystem::path& path, std::string_view cause) {
  throw std::runtime_error(fmt::format(R"(backup file "{}" is damaged: {})", path.string(), cause));
}

}  // namespace

bool is_text_backup(const std::filesystem::path& path) {
  return exists(path / kTextManifestName) || exists(path / "00000000.zst");
}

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

Manifest BackupDirectory::read_manifest() const {
  const std::filesystem::path path = path_ / kTextManifestName;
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
    manifest.dump_release = json["format_version"] <= 3 ? "0.5" : "0.8";
    return manifest;
  } catch (const nlohmann::json::exception& error) {
    throw_damage_error(path, error.what());
  }
}

}  // namespace tessera::backup
