#include <algorithm>

#include "base/hash.h"
#include "store/backup/backup.h"
#include "store/backup/files.h"
#include "store/cold/cold_file.h"
#include "store/lineage/history.h"
#include "store/pool/pool_folder.h"
#include "store/rollup/rollup_folder.h"
#include "store/upkeep/retention_file.h"

namespace weir {

using namespace storage;

namespace {

class Verifier {
 public:
  Verifier(FileSystem& fs, std::string backup, std::string scratch, CheckDepth depth,
           const ColdPart& cold)
      : fs_(fs),
        backup_(std::move(backup)),
        scratch_(std::move(scratch)),
        depth_(depth),
        cold_(cold) {}

  Result<BackupCheck> run() {
    WEIR_ASSIGN(const std::vector<std::string> names, fs_.list(backup_));
    // A restore copies whatever else the office has put here.
    for (const std::string& name : names) {
      const bool is_checked_below = name.starts_with("era-") || name == kExtentFileName ||
                                    name == kBreaksFileName || name == retention_file::kName ||
                                    name == PoolFolder::kName;
      // A rollup that is damaged is made again.
      if (is_checked_below || name == RollupFolder::kName || name.ends_with(kTemporarySuffix))
        continue;
      const std::string path = fmt::format("{}/{}", backup_, name);
      sound(read_file(fs_, path), path);
    }
    const auto [extent, held, has_retention_file, pool, has_expired] =
        sound(read_extent(fs_, backup_)).value_or(std::nullopt).value_or(storage::Extent{});
    const std::vector<LineageBreak> breaks =
        read_small(backup_ + "/" + kBreaksFileName, decode_breaks)
            .value_or(std::vector<LineageBreak>());
    if (const Status read = retention_file::check(fs_, backup_); !read.ok()) {
      fault("{}", message_of(read));
    }
    if (has_retention_file && std::ranges::count(names, retention_file::kName) == 0) {
      fault("{}/{} is missing", backup_, retention_file::kName);
    }
    if (breaks.size() < extent.era) fault("{}/{} is missing", backup_, kBreaksFileName);
    for (size_t era = 0; era <= breaks.size(); ++era) {
      const LineageBreak* before = era == 0 ? nullptr : &breaks[era - 1];
      Range wanted{before ? before->new_after : Position{}, Position{}};
      if (era == extent.era) wanted.last = extent.position;
      if (era < std::min<size_t>(extent.era, breaks.size())) wanted.last = breaks[era].old_last;
      const std::string folder = era_folder_in(backup_, breaks, era);
      const std::vector<Range> holes = check_era(folder, wanted.after);
      expect(folder, wanted, holes);
      for (const storage::Extent::Run& run : held) {
        if (run.era == era) expect(folder, run.range, holes);
      }
    }
    check_pool(pool.value_or(storage::Extent::PoolList{}).names);
    WEIR_TRY(scratch_failure_);
    return check_;
  }

 private:
  template <class... Args>
  void fault(fmt::format_string<Args...> text, Args&&... args) {
    check_.faults.push_back(fmt::format(text, std::forward<Args>(args)...));
  }

  template <class T>
  std::optional<T> sound(Result<T> result, const std::string& path = "") {
    if (result.ok()) return *std::move(result);
    fault("{}", message_of(path.empty() ? result.status() : at(path, result.status())));
    return std::nullopt;
  }

  // Empty if it is missing or faulty.
  template <class T>
  std::optional<T> read_small(const std::string& path, Result<T> (*decode)(std::string_view)) {
    const Result<std::string> bytes = read_file(fs_, path);
    if (absl::IsNotFound(bytes.status())) return std::nullopt;
    return sound<T>(bytes.ok() ? decode(*bytes) : bytes.status(), path);
  }

  Result<SpanHeader> check_file(const std::string& path, Range range) {
    WEIR_ASSIGN(const std::shared_ptr<const File> file, fs_.open(path, OpenMode::read));
    WEIR_ASSIGN(const Stored stored, open_span_or_stub(file, nullptr));
    if (stored.range() != range) return corrupt("its name gives another range");
    if (depth_ == CheckDepth::rows && stored.cold) {
      check_object(stored, path);
    } else if (depth_ == CheckDepth::rows) {
      WEIR_TRY(verify(*stored.span));
    }
    ++check_.file_count;
    return stored.header();
  }

  void check_object(const Stored& stub, const std::string& stub_path) {
    const uint64_t key = checksum(stub.cold->object().key);
    const std::string path = cold_.folder + "/" + stub.cold->object().key;
    const auto check = [&]() -> Status {
      WEIR_ASSIGN(const std::shared_ptr<const File> file, fs_.open(path, OpenMode::read));
      WEIR_ASSIGN(const SpanPtr span, Span::open(file));
      return span->fingerprint() == stub.span->fingerprint() ? verify(*span)
                                                             : corrupt("it is another span");
    };
    const Status checked = cold_.folder.empty() ? not_found("there is no such folder") : check();
    if (absl::IsNotFound(checked) && cold_.inventory.lost.contains(key)) {
      fault("{} stands for rows that are neither here nor in the cold store", stub_path);
    } else if (absl::IsNotFound(checked) && cold_.inventory.copied.contains(key)) {
      fault("{} is missing", path);
    } else if (absl::IsNotFound(checked)) {
      ++check_.only_cold_count;
    } else if (!checked.ok()) {
      fault("{}: {}", path, message_of(checked));
    }
  }

  void check_pool(const std::vector<std::string>& listed) {
    const PoolFolder pool(fs_, backup_);
    for (const std::string& name : listed) {
      const std::string path = pool.path() + "/" + name;
      if (absl::IsNotFound(fs_.open(path, OpenMode::read).status())) fault("{} is missing", path);
    }
    const auto check = [&](const PoolName& name) -> Status {
      WEIR_ASSIGN(const std::vector<SpanPtr> spans, pool.open(name));
      for (const SpanPtr& span : spans) WEIR_TRY(depth_ == CheckDepth::rows ? verify(*span) : ok());
      ++check_.file_count;
      return ok();
    };
    for (const PoolName& name : sound(pool.list()).value_or(std::vector<PoolName>())) {
      if (const Status checked = at(pool.path_of(name), check(name)); !checked.ok()) {
        fault("{}", message_of(checked));
      }
    }
  }

  // Such a failure says nothing of the backup.
  Status in_scratch(const Status& status) {
    if (!status.ok()) {
      scratch_failure_ =
          refused("cannot verify without room in the temporary folder: {}", message_of(status));
    }
    return status;
  }

  // Opening a journal may cut it short, so a copy is opened.
  Result<std::vector<SpanHeader>> check_journal(const std::string& folder) {
    const Result<std::vector<std::string>> names = fs_.list(folder);
    std::vector<SpanHeader> headers;
    if (absl::IsNotFound(names.status())) return headers;
    WEIR_TRY(names.status());
    WEIR_TRY(in_scratch(fs_.remove(scratch_)));
    WEIR_TRY(in_scratch(fs_.make_folder(scratch_)));
    for (const std::string& name : *names) {
      WEIR_ASSIGN(const std::string bytes, read_file(fs_, fmt::format("{}/{}", folder, name)));
      WEIR_TRY(in_scratch(publish_file(fs_, fmt::format("{}/{}", scratch_, name), bytes)));
    }
    Journal uncut(fs_, scratch_);
    uncut.never_cut();
    if (absl::IsFailedPrecondition(uncut.recover(Position{}).status()))
      fault("{} is damaged", folder);
    const Result<std::vector<SpanPtr>> spans = Journal(fs_, scratch_).recover(Position{});
    if (absl::IsResourceExhausted(spans.status())) return in_scratch(spans.status());
    WEIR_TRY(spans.status());
    for (const SpanPtr& span : *spans) {
      WEIR_TRY(verify(*span));
      headers.push_back(span->header());
    }
    return headers;
  }

  // Spans beyond what is wanted may be held behind a gap, as they were in the store.
  void expect(const std::string& folder, Range wanted, const std::vector<Range>& holes) {
    for (const Range& hole : holes) {
      const Range lacking{std::max(hole.after, wanted.after), std::min(hole.last, wanted.last)};
      if (lacking.after >= lacking.last) continue;
      fault("{} lacks positions {} to {}", folder, lacking.after + 1, lacking.last);
    }
  }

  // Returns the holes. The last has no end.
  std::vector<Range> check_era(const std::string& folder, Position origin) {
    std::vector<SpanHeader> spans = sound(check_journal(folder + "/journal"), folder + "/journal")
                                        .value_or(std::vector<SpanHeader>());
    for (const std::string& text : fs_.list(folder).value_or(std::vector<std::string>())) {
      const std::optional<SpanFileName> name = SpanFileName::parse(text);
      if (!name) continue;
      const std::string path = fmt::format("{}/{}", folder, text);
      if (const auto header = sound(check_file(path, name->range), path)) spans.push_back(*header);
    }
    const std::optional<Ledger> ledger = read_small(folder + "/ledger", decode_ledger);
    return check_run(folder, std::move(spans), ledger ? std::optional(ledger->floor) : std::nullopt,
                     origin);
  }

  std::vector<Range> check_run(const std::string& folder, std::vector<SpanHeader> spans,
                               std::optional<Mark> end, Position origin) {
    std::ranges::sort(spans, [](const SpanHeader& a, const SpanHeader& b) {
      return std::pair(a.after.position, b.last.position) <
             std::pair(b.after.position, a.last.position);
    });
    Position reach = end ? end->position() : origin;
    std::vector<Range> holes;
    for (const SpanHeader& span : spans) {
      if (span.last.position <= reach) continue;
      if (span.after.position > reach) holes.push_back({reach, span.after.position});
      if (end && span.after.position == reach && reach > origin && start_of(span) != *end) {
        fault("{} has another history after position {}", folder, reach);
      }
      check_.row_count += span.row_count;
      end = end_of(span);
      reach = span.last.position;
    }
    holes.push_back({reach, Position{UINT64_MAX}});
    return holes;
  }

  FileSystem& fs_;
  std::string backup_;
  std::string scratch_;
  CheckDepth depth_;
  const ColdPart& cold_;
  Status scratch_failure_;
  BackupCheck check_;
};

}  // namespace

Result<BackupCheck> verify_backup(FileSystem& fs, const std::string& backup,
                                  const std::string& scratch, CheckDepth depth,
                                  const ColdPart& cold) {
  Result<BackupCheck> check = Verifier(fs, backup, scratch, depth, cold).run();
  fs.remove(scratch).IgnoreError();
  return check;
}

}  // namespace weir
