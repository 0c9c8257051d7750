#include "store/backup/cold_copy.h"

#include "base/hash.h"
#include "base/printable.h"
#include "store/backup/files.h"
#include "store/cold/cold_file.h"
#include "store/read/snapshot_parts.h"
#include "store/upkeep/eviction.h"

namespace weir::storage {
namespace {

std::vector<std::string> names_in(FileSystem& fs, const std::string& folder) {
  return fs.list(folder).value_or(std::vector<std::string>());
}

Result<std::multimap<Range, std::string>> files_in(FileSystem& fs, const std::string& chain) {
  std::multimap<Range, std::string> files;
  const Result<std::vector<std::string>> eras = fs.list(chain);
  if (absl::IsNotFound(eras.status())) return files;
  WEIR_TRY(eras.status());
  for (const std::string& era : *eras) {
    if (!era.starts_with("era-")) continue;
    WEIR_ASSIGN(const std::vector<std::string> texts, fs.list(fmt::format("{}/{}", chain, era)));
    for (const std::string& text : texts) {
      const std::optional<SpanFileName> name = SpanFileName::parse(text);
      if (name) files.emplace(name->range, fmt::format("{}/{}/{}", chain, era, text));
    }
  }
  return files;
}

std::set<std::string> keys_in(FileSystem& fs, const std::string& backup,
                              const std::string& source) {
  std::set<std::string> keys;
  for (const std::string& office : names_in(fs, cold_folder_in(backup) + "/spans")) {
    const std::string prefix = ObjectName::prefix_of(office, source);
    for (const std::string& name :
         names_in(fs, cold_folder_in(backup) + "/" + prefix.substr(0, prefix.size() - 1))) {
      if (ObjectName::parse(prefix + name)) keys.insert(prefix + name);
    }
  }
  return keys;
}

Status check_is(FileSystem& fs, const std::string& path, const ObjectName& name) {
  WEIR_ASSIGN(const auto file, fs.open(path, OpenMode::read));
  WEIR_ASSIGN(const SpanPtr span, Span::open(file));
  return span->fingerprint() == name.fingerprint ? verify_bytes(*span)
                                                 : corrupt("it is another span");
}

}  // namespace

ColdCopy::ColdCopy(FileSystem& fs, std::string backup, std::string source,
                   std::shared_ptr<ColdStore> store,
                   std::function<std::vector<std::string>()> chains, ColdInventory inventory)
    : fs_(fs),
      backup_(std::move(backup)),
      source_(std::move(source)),
      store_(std::move(store)),
      chains_(std::move(chains)),
      inventory_(std::move(inventory)) {}

auto ColdCopy::read_holdings() const -> Result<Holdings> {
  Holdings holdings;
  for (const std::string& chain : chains_()) {
    WEIR_ASSIGN(auto files, files_in(fs_, chain));
    holdings.files.merge(files);
  }
  for (const auto& [range, path] : holdings.files) {
    WEIR_ASSIGN(const auto file, fs_.open(path, OpenMode::read));
    Result<std::optional<Stub>> stub = Stub::read(*file);
    // The chain's own backup reports such a file, or replaces it.
    if (absl::IsDataLoss(stub.status())) {
      holdings.has_damage = true;
      continue;
    }
    WEIR_ASSIGN(std::optional<Stub> read, std::move(stub));
    if (!read) continue;
    holdings.stubs[read->key] = open_stub(nullptr, 0, read->key, std::move(read->outline), store_);
  }
  return holdings;
}

// Volumes may take turns at one path, so the backup's name is kept in it.
Result<Claim> ColdCopy::own_claim() {
  if (!store_)
    return unavailable("{} has cold files, and office.cold is not set on this node", source_);
  WEIR_TRY(fs_.make_folder(cold_folder_in(backup_)));
  const std::string path = cold_folder_in(backup_) + "/name";
  Result<std::string> name = read_file(fs_, path);
  if (absl::IsNotFound(name.status())) {
    name = to_hex(secure_random(8));
    WEIR_TRY(publish_file(fs_, path, *name));
  }
  WEIR_TRY(name.status());
  Claim claim{source_, fmt::format("backup-{:016x}", checksum(*name)),
              "the backup in " + printable(backup_)};
  WEIR_TRY(claim.add_written(*store_->objects()));
  return claim;
}

// The backup has usually had the file since it was hot.
Status ColdCopy::take(const std::string& key, const std::multimap<Range, std::string>& files,
                      Counts& counts) {
  const ObjectName name = ObjectName::parse(key).value_or(ObjectName{});
  const std::string path = cold_folder_in(backup_) + "/" + name.key();
  WEIR_TRY(fs_.make_folder(folder_of(path)));
  for (auto [next, end] = files.equal_range(name.range); next != end; ++next) {
    if (!check_is(fs_, next->second, name).ok() || !fs_.link(next->second, path).ok()) continue;
    ++counts.kept;
    return fs_.sync_folder(folder_of(path));
  }
  WEIR_ASSIGN(const std::vector<ObjectInfo> found, store_->objects()->list(key));
  if (found.empty()) return corrupt("it is missing from the cold store");
  const std::string draft =
      fmt::format("{}/{}{}", cold_folder_in(backup_), source_, kTemporarySuffix);
  WEIR_ASSIGN(const auto file, fs_.open(draft, OpenMode::stream));
  WEIR_TRY(copy_bytes(*ColdFile::afresh(store_->objects(), found.front()), *file));
  WEIR_TRY(check_is(fs_, draft, name));
  ++counts.copied;
  return publish_written(fs_, *file, draft, path);
}

// In this order, so that no sweep takes an object after it was seen. Gives sizes by key.
Result<std::map<std::string, uint64_t>> ColdCopy::claim_and_list(
    const std::map<std::string, Stored>& stubs, const std::string& office) {
  WEIR_ASSIGN(Claim claim, own_claim());
  WEIR_TRY(check_is_the_store_of(stubs.begin()->first, *store_->objects(), office));
  std::set<std::string> prefixes;
  for (const auto& [key, stub] : stubs) {
    claim.keys.insert(key);
    prefixes.insert(folder_of(key) + "/");
  }
  WEIR_TRY(claim.write(*store_->objects()));
  std::map<std::string, uint64_t> sizes;
  for (const std::string& prefix : prefixes) {
    WEIR_ASSIGN(const std::vector<ObjectInfo> found, store_->objects()->list(prefix));
    for (const auto& [key, size_bytes] : found) sizes[key] = size_bytes;
  }
  return sizes;
}

auto ColdCopy::add(const std::vector<Stored>& stubs, const std::string& office, bool with_bytes)
    -> Result<Counts> {
  Counts counts;
  if (stubs.empty() && !store_) return counts;
  WEIR_ASSIGN(const Holdings had, read_holdings());
  std::map<std::string, Stored> wanted = had.stubs;
  std::set<std::string> current;
  for (const Stored& stub : stubs) {
    wanted.emplace(stub.cold->object().key, stub);
    current.insert(stub.cold->object().key);
  }
  if (wanted.empty()) return counts;
  Result<std::map<std::string, uint64_t>> sizes = claim_and_list(wanted, office);
  if (absl::IsUnavailable(sizes.status())) {
    return Counts{.distrusted = std::move(current), .outage = sizes.status()};
  }
  WEIR_TRY(sizes.status());

  const std::set<std::string> present = keys_in(fs_, backup_, source_);
  const Position reach = had.files.empty() ? Position{} : had.files.rbegin()->first.last;
  for (const auto& [key, stub] : wanted) {
    const uint64_t sum = checksum(key);
    const bool is_listed = (*sizes)[key] == stub.cold->object().size_bytes;
    const bool copies = with_bytes || present.contains(key) || inventory_.copied.contains(sum);
    Status found;
    if (present.contains(key)) {
      ++counts.kept;
    } else if (copies) {
      found = take(key, had.files, counts);
    } else if (!is_listed) {
      found = corrupt("it is missing from the cold store");
    } else if (inventory_.lost.contains(sum) ||
               (!had.stubs.contains(key) && stub.range().after < reach)) {
      found = check_object(stub, ColdCheck::whole);  // since the backup gives up a file for it
    }
    if (!absl::IsDataLoss(found)) WEIR_TRY(at(key, found));
    if (found.ok()) {
      inventory_.lost.erase(sum);
      copies ? void(inventory_.copied.insert(sum)) : void(++counts.left_out);
      counts.has_only_copies |= !is_listed && current.contains(key);
      continue;
    }
    counts.distrusted.insert(key);
    // Once the office has no use for the file, nothing can mend it.
    if (inventory_.lost.insert(sum).second || current.contains(key)) counts.damaged.insert(key);
  }
  return counts;
}

Status ColdCopy::prune() {
  if (absl::IsNotFound(fs_.list(cold_folder_in(backup_)).status())) return ok();
  WEIR_ASSIGN(const Holdings holdings, read_holdings());
  if (holdings.has_damage) return ok();
  WEIR_ASSIGN(Claim claim, own_claim());
  claim.keys.clear();
  ColdInventory named;
  for (const auto& [key, stub] : holdings.stubs) {
    claim.keys.insert(key);
    named.copied.insert(inventory_.copied.extract(checksum(key)));
    named.lost.insert(inventory_.lost.extract(checksum(key)));
  }
  inventory_ = std::move(named);
  for (const std::string& key : keys_in(fs_, backup_, source_)) {
    if (!claim.keys.contains(key)) WEIR_TRY(fs_.remove(cold_folder_in(backup_) + "/" + key));
  }
  return claim.write(*store_->objects());
}

std::multimap<Range, std::string> find_copies(FileSystem& fs, const std::string& backup,
                                              const std::vector<std::string>& chains,
                                              const std::string& source) {
  std::multimap<Range, std::string> copies;
  for (const std::string& chain : chains) {
    copies.merge(files_in(fs, chain).value_or(std::multimap<Range, std::string>()));
  }
  for (const std::string& key : keys_in(fs, backup, source)) {
    copies.emplace(ObjectName::parse(key)->range, cold_folder_in(backup) + "/" + key);
  }
  return copies;
}

namespace {

// Hashes run, so only a file that leads up to a boundary of the history is known to be of it.
std::vector<FilePart> trace_back(FileSystem& fs, const std::multimap<Range, std::string>& copies,
                                 const Stored& stub, bool may_be_thinned) {
  std::vector<FilePart> parts;
  uint64_t erasure = 0;
  const auto take = [&](const std::string& path, const Boundary& end) -> Result<Boundary> {
    WEIR_ASSIGN(const auto file, fs.open(path, OpenMode::read));
    WEIR_ASSIGN(const SpanPtr span, Span::open(file));
    const Stored part{span};
    WEIR_ASSIGN(const std::vector<Boundary> boundaries, all_boundaries(part));
    // A larger file takes the place of its neighbours too.
    if (std::ranges::count(boundaries, end) == 0 ||
        (erasure_of(part) != 0 && !(may_be_thinned && stub.range().covers(part.range())))) {
      return corrupt("it holds other rows");
    }
    WEIR_TRY(verify_bytes(*span));
    erasure += erasure_of(part);
    parts.push_back({part.range(), file});
    return span->header().after;
  };
  for (Boundary end = stub.header().last; end.position > stub.range().after;) {
    Result<Boundary> start = not_found("there is no such file");
    for (auto next = copies.begin(); next != copies.end() && !start.ok(); ++next) {
      if (next->first.has(end.position)) start = take(next->second, end);
    }
    if (!start.ok()) return {};
    end = *start;
  }
  if (erasure != 0 && erasure != erasure_of(stub)) return {};
  return parts;
}

}  // namespace

std::vector<FilePart> find_parts(FileSystem& fs, const std::multimap<Range, std::string>& copies,
                                 const Stored& stub) {
  std::vector<FilePart> whole = trace_back(fs, copies, stub, false);
  return whole.empty() ? trace_back(fs, copies, stub, true) : whole;
}

}  // namespace weir::storage
