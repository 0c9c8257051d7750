// A store's eras and the breaks between them. On the loop.
#pragma once

#include "base/environment.h"
#include "store/read/snapshot_parts.h"
#include "store/write/span_ingester.h"

namespace weir::storage {

class History {
 public:
  // Blocks on the disk.
  static Result<std::unique_ptr<History>> open(Environment environment,
                                               const StoreOptions& options);
  History(Environment environment, StoreOptions options);
  History(const History&) = delete;

  StoreContext& context() { return context_; }
  const StoreContext& context() const { return context_; }

  // Oldest first; there is one more than there are breaks.
  const std::vector<std::unique_ptr<SpanIngester>>& ingesters() const { return ingesters_; }
  const std::vector<LineageBreak>& breaks() const { return breaks_; }
  SpanIngester& newest() const { return *ingesters_.back(); }
  // The first era that is not complete. Reads end in it.
  size_t working_era() const;
  // A peer's ledger may show that part of an era has expired. So have all before it, then, even if
  // their files are still here: reading them would bring back values that were since replaced.
  size_t first_kept_era() const;
  // How long ago, in log time, the span's last write was, or the break that it counts from.
  Duration age_of(size_t era, const SpanHeader& header) const;

  Position shown(size_t era, Position plant_position) const;
  Position position() const;
  SnapshotPtr snapshot() const;
  // Whether any snapshot's rows were read since the last call.
  bool take_was_read() { return was_read_->exchange(false); }

  // To the newest era. A span that would lead it back into the history that it left is a fork.
  // One that might is not taken while that history is incomplete, damaged or unreadable.
  void offer(SharedBytes bytes, SpanIngester::Done done);

  // The same for a sealed span of `range` in a draft of `ingester`, which this call takes over. It
  // may take the place of applied live spans: see SpanIngester::offer_seal.
  void offer(SpanIngester& ingester, Draft draft, Range range, SpanIngester::Done done);

  // Durably adds break number `breaks_before`, unless it is there already.
  void add_break(uint64_t breaks_before, LineageBreak facts, Callback<Status> done);

  void on_change(std::function<void()> listener) { listeners_.push_back(std::move(listener)); }

 private:
  void begin_era(OpenedEra opened, const LineageBreak* facts);
  void screen(absl::AnyInvocable<Result<SpanPtr>()> open,
              Callback<std::optional<Result<Verdict>>> then);
  void announce_change();
  std::optional<size_t> last_doubting(size_t era, Position plant_position) const;
  EraView view_of(size_t era) const;
  std::vector<Lapse> lapses_of(const SnapshotParts& parts) const;
  void expire_with_parting(Doubt& doubt) const;

  StoreContext context_;
  std::vector<LineageBreak> breaks_;
  std::vector<std::unique_ptr<SpanIngester>> ingesters_;
  std::vector<uint64_t> offsets_;  // by era, from plant positions to shown ones
  bool breaking_ = false;
  std::vector<std::function<void()>> listeners_;
  bool announcing_ = false;

  mutable SnapshotPtr snapshot_;  // until the next change
  mutable std::shared_ptr<NewestMemo> memo_;
  mutable uint64_t memo_rewrites_ = 0;
  std::shared_ptr<std::atomic<bool>> was_read_ = std::make_shared<std::atomic<bool>>(false);
  Lifetime lifetime_;
};

// Within a store's folder. `facts` is the break before the era, or null for the first.
std::string era_folder_name(size_t era, const LineageBreak* facts);
inline constexpr const char* kBreaksFileName = "breaks";
// None if the file is missing or damaged.
Result<std::vector<LineageBreak>> read_breaks(FileSystem& fs, const std::string& folder);

}  // namespace weir::storage
