#include "store/upkeep/manifest_keeper.h"

#include "base/log.h"

namespace weir::storage {
namespace {

// Looking goes through all files, and so does writing, at about 10 microseconds each.
constexpr Duration kRestPerFile = 1ms;
constexpr Duration kRestAfterFailure = 1min;

// The applied files, if too many of them are not listed.
std::vector<Stored> files_to_list(const Era& era, size_t unlisted_max) {
  const std::ranges::subrange sealed(era.entries().begin(),
                                     era.entries().upper_bound(era.sealed().position()));
  const size_t unlisted = std::ranges::count_if(
      sealed, [](const auto& entry) { return !entry.second.stored.file->is_listed; });
  std::vector<Stored> files;
  if (unlisted <= unlisted_max) return files;
  for (const auto& [last, entry] : sealed) files.push_back(entry.stored);
  return files;
}

}  // namespace

void ManifestKeeper::advance() {
  if (!slot_.is_free(context_.runtime.now()) || context_.disk_is_low) return;
  Duration rest{};
  for (const auto& ingester : history_.ingesters()) {
    rest += ingester->era().readable().files * kRestPerFile;
    std::vector<Stored> files = files_to_list(ingester->era(), context_.options.unlisted_files_max);
    if (files.empty()) continue;
    slot_.busy = true;
    return context_.runtime.offload(
        Lane("manifests", Priority::bulk),
        [folder = ingester->folder(), files = std::move(files)] {
          return folder->write_manifest(files);
        },
        lifetime_.guard([this, rest](const Status& written) {
          slot_ = {.rest_until =
                       context_.runtime.now() + (written.ok() ? rest : kRestAfterFailure)};
          if (written.ok()) return;
          log::warning("{}: cannot write the manifest: {}", context_.options.source,
                       message_of(written));
        }));
  }
  slot_.rest_until = context_.runtime.now() + rest;
}

}  // namespace weir::storage
