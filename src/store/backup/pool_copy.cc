#include "store/backup/pool_copy.h"

#include <algorithm>

#include "store/backup/files.h"

namespace weir::storage {
namespace {

Result<uint64_t> copy_file(const PoolFolder& from, PoolFolder& to, FileSystem& fs,
                           const PoolName& name) {
  WEIR_ASSIGN(const auto source, from.open_file(name));
  WEIR_ASSIGN(const std::string draft, to.draft_path());
  WEIR_ASSIGN(const auto target, fs.open(draft, OpenMode::stream));
  WEIR_TRY(copy_bytes(*source, *target));
  WEIR_TRY(target->sync());
  WEIR_TRY(to.admit(draft, name));
  return source->size();
}

bool have_all_of(std::span<const EraCopy> eras, const Result<std::vector<SpanPtr>>& spans) {
  return spans.ok() && std::ranges::all_of(*spans, [&](const SpanPtr& span) {
           return std::ranges::any_of(eras, [&](const EraCopy& era) {
             return era.has_every_row_of(span->header()).value_or(false);
           });
         });
}

}  // namespace

Status copy_pool(const PoolFolder& from, PoolFolder& to, FileSystem& fs,
                 std::span<const EraCopy> eras, bool prunes, BackupReport& report) {
  WEIR_TRY(to.remove_drafts());
  WEIR_ASSIGN(const std::vector<PoolName> wanted, from.list());
  WEIR_ASSIGN(std::vector<PoolName> present, to.list());
  for (const PoolName& name : wanted) {
    if (std::ranges::binary_search(present, name)) continue;
    const Result<uint64_t> bytes = copy_file(from, to, fs, name);
    if (absl::IsNotFound(bytes.status())) continue;  // the store has taken it meanwhile
    WEIR_TRY(at(from.path_of(name), bytes.status()));
    ++report.files_copied;
    report.bytes_copied += *bytes;
  }
  std::erase_if(present, [&](const PoolName& name) {
    return std::ranges::binary_search(wanted, name) ||
           !(prunes || have_all_of(eras, to.open(name)));
  });
  return to.remove(present);
}

}  // namespace weir::storage
