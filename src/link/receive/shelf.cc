#include "link/receive/shelf.h"

#include <charconv>

namespace weir {
namespace {

uint64_t key_of(const SpanId& span) {
  const std::array parts{span.range.after.value, span.range.last.value, span.last_hash,
                         span.size_bytes, span.fingerprint};
  // Not `checksum`, which the fuzzers make a constant.
  return std::hash<std::string_view>()({reinterpret_cast<const char*>(parts.data()), sizeof parts});
}

}  // namespace

std::string file_name_of(const SpanId& span) {
  return fmt::format("{:012}-{:012}-{}-{}-{}", span.range.after, span.range.last, span.last_hash,
                     span.size_bytes, span.fingerprint);
}

std::optional<SpanId> span_named(std::string_view name) {
  SpanId span{.kind = SpanKind::sealed};
  const char* next = name.begin();
  for (uint64_t* part : {&span.range.after.value, &span.range.last.value, &span.last_hash,
                         &span.size_bytes, &span.fingerprint}) {
    next = std::from_chars(next, name.end(), *part).ptr;
    if (next != name.end()) ++next;
  }
  if (file_name_of(span) != name) return std::nullopt;
  return span;
}

Status FolderShelf::recover() {
  WEIR_TRY(fs_.make_folder(folder_));
  WEIR_TRY(fs_.list(folder_).status());
  for (const SpanId& span : spans()) note(span, Entry{.is_inherited = true});
  return ok();
}

std::vector<SpanId> FolderShelf::spans() const {
  std::vector<SpanId> found;
  for (const std::string& name : fs_.list(folder_).value_or(std::vector<std::string>{})) {
    if (const std::optional<SpanId> span = span_named(name)) found.push_back(*span);
  }
  return found;
}

std::string FolderShelf::path_for(const SpanId& span) const {
  return folder_ + "/" + file_name_of(span);
}

bool FolderShelf::has(const SpanId& span) const {
  const std::lock_guard lock(mutex_);
  return keys_.contains(key_of(span));
}

std::optional<std::string> FolderShelf::path_of(const SpanId& span) const {
  if (!has(span)) return std::nullopt;
  return path_for(span);
}

std::optional<Digest> FolderShelf::digest_of(const SpanId& span) const {
  const std::lock_guard lock(mutex_);
  const auto found = keys_.find(key_of(span));
  return found == keys_.end() ? std::nullopt : found->second.digest;
}

Status FolderShelf::keep(const SpanId& span, const std::string& finished_file,
                         std::optional<Digest> digest) {
  // The one that is here may have been synced.
  if (has(span)) return fs_.remove(finished_file);
  WEIR_TRY(fs_.rename(finished_file, path_for(span)));
  note(span, Entry{.digest = digest});
  return ok();
}

void FolderShelf::remove(const SpanId& span) {
  fs_.remove(path_for(span)).IgnoreError();  // the next start finds it
  note(span, std::nullopt);
}

bool FolderShelf::take_inherited(const SpanId& span) {
  const std::lock_guard lock(mutex_);
  const auto found = keys_.find(key_of(span));
  return found != keys_.end() && std::exchange(found->second.is_inherited, false);
}

void FolderShelf::note(const SpanId& span, std::optional<Entry> entry) {
  const std::lock_guard lock(mutex_);
  const uint64_t key = key_of(span);
  const bool changed = entry ? keys_.emplace(key, *entry).second : keys_.erase(key) > 0;
  if (changed) changes_.push_back(span);
}

std::vector<SpanId> FolderShelf::take_changes() {
  const std::lock_guard lock(mutex_);
  return std::exchange(changes_, {});
}

}  // namespace weir
