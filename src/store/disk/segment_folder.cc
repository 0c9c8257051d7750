#include "store/disk/segment_folder.h"

#include <algorithm>

#include "base/damage.h"
#include "base/log.h"
#include "store/disk/spare_files.h"

namespace weir::storage {
namespace {

constexpr const char* kLedgerName = "/ledger";
constexpr const char* kReserveName = "/reserve";

}  // namespace

// The first name that any file has given each id, so that later files need not hold theirs.
struct SegmentFolder::NamesSeen {
  Catalog catalog;
  IdMap ids;
  KnownNames known{catalog, ids};

  void note(const std::vector<NamedSeries>& names) {
    for (const auto& [id, name] : names) {
      if (!ids.to_store(id)) ids.add(id, catalog.add(SeriesView::of(name)));
    }
  }
};

Result<Recovered> SegmentFolder::recover(Journal* journal, bool partial) {
  WEIR_TRY(fs_.make_folder(folder_));
  // A process that was killed may have left names that a power cut would still undo.
  WEIR_TRY(fs_.sync_folder(folder_));

  Recovered recovered;
  const std::unique_ptr<NamesSeen> seen = partial ? std::make_unique<NamesSeen>() : nullptr;
  Result<Ledger> ledger = read_ledger();
  const bool ledger_lost = is_damage(ledger.status());
  if (ledger.ok()) {
    recovered.ledger = *std::move(ledger);
  } else if (ledger_lost) {
    log::warning("{}{} is damaged, and must come from a peer", folder_, kLedgerName);
  } else if (!absl::IsNotFound(ledger.status())) {
    return at(folder_ + kLedgerName, ledger.status());
  }
  if (seen && recovered.ledger) seen->note(recovered.ledger->names);
  WEIR_TRY(recover_files(recovered, seen.get()));
  if (!journal) return recovered;

  const Position floor = recovered.ledger ? recovered.ledger->floor.position() : Position{};
  WEIR_ASSIGN(const std::vector<SpanPtr> live, journal->recover(floor));
  // The journal may still hold what has expired, and only the ledger says how much. Without its
  // first span the rest are merely held.
  for (const SpanPtr& span : std::span(live).subspan(ledger_lost && !live.empty() ? 1 : 0)) {
    WEIR_ASSIGN(recovered.spans.emplace_back(),
                read_arrival({.span = span}, seen ? &seen->known : nullptr));
  }
  return recovered;
}

Result<std::vector<SpanFileName>> SegmentFolder::list_spans() {
  WEIR_ASSIGN(const std::vector<std::string> texts, fs_.list(folder_));
  std::vector<SpanFileName> names;
  for (const std::string& text : texts) {
    if (text.ends_with(kTemporarySuffix)) fs_.remove(folder_ + "/" + text).IgnoreError();
    if (const auto name = SpanFileName::parse(text)) {
      names.push_back(*name);
      serial_ = std::max(serial_.load(), name->serial);
    }
  }
  // A file comes before all that it replaces.
  std::ranges::sort(names, [](const SpanFileName& a, const SpanFileName& b) {
    return std::tie(a.range.after, b.range.last, b.serial) <
           std::tie(b.range.after, a.range.last, a.serial);
  });
  return names;
}

Result<Ledger> SegmentFolder::read_ledger() {
  WEIR_ASSIGN(const std::string bytes, read_file(fs_, folder_ + kLedgerName));
  return decode_ledger(bytes);
}

Status SegmentFolder::recover_files(Recovered& recovered, NamesSeen* seen) {
  WEIR_ASSIGN(const std::vector<SpanFileName> names, list_spans());
  Position covered = recovered.ledger ? recovered.ledger->floor.position() : Position{};
  for (const SpanFileName& name : names) {
    const std::string path = folder_ + "/" + name.text();
    if (name.range.last <= covered) {
      fs_.remove(path).IgnoreError();
      continue;
    }
    const Result<Stored> stored = open_span(name);
    Result<Arrival> arrival =
        stored.ok() ? read_arrival(*stored, seen ? &seen->known : nullptr) : stored.status();
    if (is_damage(arrival.status())) {
      log::warning("{} is unreadable: {}", path, message_of(arrival.status()));
      recovered.lost.push_back({path, name.range, is_bad_sector(arrival.status()), name.thinned});
      continue;
    }
    if (!arrival.ok()) return at(path, arrival.status());
    if (seen) seen->note(arrival->names);
    recovered.spans.push_back(*std::move(arrival));
    covered = name.range.last;
  }
  return ok();
}

Result<Stored> SegmentFolder::open_span(const SpanFileName& name) {
  const auto file = std::make_shared<const SpanFile>(fs_, folder_, name);
  WEIR_ASSIGN(SpanPtr span, Span::open(file));
  if (range_of(span->header()) != name.range) return corrupt("its name gives another range");
  return Stored{std::move(span), file};
}

Status SegmentFolder::inherit(const SegmentFolder& earlier, Position origin) {
  WEIR_TRY(fs_.make_folder(earlier.folder_));
  WEIR_TRY(fs_.make_folder(folder_));
  WEIR_ASSIGN(const std::vector<std::string> texts, fs_.list(earlier.folder_));
  for (const std::string& text : texts) {
    const auto name = SpanFileName::parse(text);
    if (!name || name->range.after < origin) continue;
    const Status moved = fs_.rename(earlier.folder_ + "/" + text, folder_ + "/" + text);
    if (!absl::IsNotFound(moved)) WEIR_TRY(moved);
  }
  return fs_.sync_folder(folder_);
}

Result<Draft> SegmentFolder::begin_draft() {
  if (abandoned) return unavailable("the store is closed");
  Draft draft{.path = fmt::format("{}/{}{}", folder_, ++serial_, kTemporarySuffix)};
  WEIR_ASSIGN(draft.file, fs_.open(draft.path, OpenMode::stream));
  return draft;
}

Result<Draft> SegmentFolder::link_draft(const std::string& path) {
  if (abandoned) return unavailable("the store is closed");
  Draft draft{.path = fmt::format("{}/{}{}", folder_, ++serial_, kTemporarySuffix)};
  WEIR_ASSIGN(draft.file, fs_.open(path, OpenMode::read));
  WEIR_TRY(fs_.link(path, draft.path));
  return draft;
}

Result<Draft> SegmentFolder::copy_draft(const std::string& path) {
  WEIR_ASSIGN(const std::string bytes, read_file(fs_, path));
  WEIR_ASSIGN(Draft draft, begin_draft());
  Status written = draft.file->write(0, bytes);
  if (written.ok()) return draft;
  discard(draft);
  return written;
}

void SegmentFolder::discard(const Draft& draft) { fs_.remove(draft.path).IgnoreError(); }

Result<Stored> SegmentFolder::publish(const Draft& draft, Range range) {
  const SpanFileName name{range, ++serial_, draft.thinned};
  const std::string path = folder_ + "/" + name.text();
  const Status published = abandoned ? unavailable("the store is closed")
                                     : publish_written(fs_, *draft.file, draft.path, path);
  Result<Stored> stored = published.ok() ? open_span(name) : published;
  if (!stored.ok()) {
    discard(draft);
    fs_.remove(path).IgnoreError();
  }
  return stored;
}

Result<Stored> SegmentFolder::make_file(Range range, uint64_t thinned,
                                        absl::FunctionRef<Status(File&)> write) {
  WEIR_ASSIGN(Draft draft, begin_draft());
  draft.thinned = thinned;
  if (Status written = write(*draft.file); !written.ok()) {
    discard(draft);
    return written;
  }
  return publish(draft, range);
}

Status SegmentFolder::remove(const std::vector<std::string>& paths) {
  if (abandoned) return unavailable("the store is closed");
  for (const std::string& path : paths) WEIR_TRY(fs_.remove(path));
  return fs_.sync_folder(folder_);
}

Status SegmentFolder::write_ledger(std::string_view bytes) {
  return write_even_if_full([&] { return publish_file(fs_, folder_ + kLedgerName, bytes); },
                            bytes.size() + bytes.size() / 8 + 4096);
}

Status SegmentFolder::write_even_if_full(absl::FunctionRef<Status()> write,
                                         std::optional<uint64_t> reserve_bytes) {
  if (abandoned) return unavailable("the store is closed");
  Status status = write();
  if (!absl::IsResourceExhausted(status)) return status;
  const std::string path = folder_of(folder_) + kReserveName;
  if (!reserve_bytes) {
    const Result<std::shared_ptr<File>> file = fs_.open(path, OpenMode::read);
    reserve_bytes = file.ok() ? (*file)->size().value_or(0) : 0;
  }
  WEIR_TRY(fs_.remove(path));
  status = write();
  // The old file's room is free now. It is taken back at once, or writers would have it, and no
  // further ledger could be written.
  reserve(*reserve_bytes).IgnoreError();
  return status;
}

Status SegmentFolder::reserve(uint64_t bytes) {
  return hold_room(fs_, folder_of(folder_) + kReserveName, bytes);
}

}  // namespace weir::storage
