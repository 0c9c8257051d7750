// A store's eras and the breaks between them. On the loop.
#pragma once

#include "base/environment.h"
#include "store/lineage/resolved_spans.h"
#include "store/lineage/snapshot_maker.h"
#include "store/write/span_ingester.h"

namespace weir::storage {

class History {
 public:
  // An era's folders, before it is in use.
  struct Opened {
    OpenedEra era;
    std::shared_ptr<ResolvedSpans> resolved;
  };

  // Blocks on the disk.
  static Result<std::unique_ptr<History>> open(Environment environment,
                                               const StoreOptions& options);
  History(Environment environment, StoreOptions options);
  History(const History&) = delete;
  ~History();

  StoreContext& context() { return context_; }
  const StoreContext& context() const { return context_; }

  // Oldest first; there is one more than there are breaks.
  const std::vector<std::unique_ptr<SpanIngester>>& ingesters() const { return ingesters_; }
  const std::vector<LineageBreak>& breaks() const { return breaks_; }
  // The plant positions that the era's doubted stretch may have. Empty without one.
  Range doubted(size_t era) const;
  // Null for an era without a doubted stretch.
  const std::shared_ptr<ResolvedSpans>& resolved(size_t era) const { return resolved_[era]; }
  SpanIngester& newest() const { return *ingesters_.back(); }
  // The first era that is not complete. Reads end in it.
  size_t working_era() const;
  // A peer's ledger may show that part of an era has expired. So have all before it, then, even if
  // their files are still here: reading them would bring back values that were since replaced.
  size_t first_kept_era() const;
  // How long ago, in log time, the span's last write was, or the break that it counts from. A
  // standstill since then counts too (standstill.h).
  Duration age_of(size_t era, const SpanHeader& header) const;
  // No earlier log time of this era makes a row older.
  Duration ages_rows_from(size_t era) const;

  Position shown(size_t era, Position plant_position) const;
  // The same for the end of a span, which may go on past what is read of its era.
  Position shown_end(size_t era, Position last) const {
    return shown(era, std::min(last, ingesters_[era]->era().end().value_or(last)));
  }
  Position position() const;
  SnapshotPtr snapshot() const { return snapshots_.snapshot(); }
  SnapshotMaker& snapshots() const { return snapshots_; }
  bool take_was_read() { return snapshots_.take_was_read(); }

  // Up to here, the history that the newest era follows is known to be that of `era` as well.
  Position shared_with_newest(size_t era) const;
  // From here on, that era and those that it shares its start with lack nothing of its history.
  Position whole_after(size_t era) const;
  // The era that takes the plant's sealed span of this range: the newest, unless it fills a gap or
  // mends a file in an earlier one, as far as they share that history.
  SpanIngester* taker_of(Range range) const;

  // To the newest era. A span that would lead it back into the history that it left is a fork.
  // One that might is not taken while that history is incomplete, damaged or unreadable.
  void offer(SharedBytes bytes, SpanIngester::Done done);

  // The same for a sealed span of `range` in a draft of `ingester`, which this call takes over. It
  // may take the place of applied live spans: see SpanIngester::offer_seal.
  void offer(SpanIngester& ingester, const Draft& draft, Range range, SpanIngester::Done done);
  // The same for a span that is known to be of that era's history.
  void offer_thinned_alike(SpanIngester& ingester, const Draft& draft, Range range,
                           SpanIngester::Done done);
  // The same for the file at `path`, which stays there.
  void offer_file(SpanIngester& ingester, const std::string& path, Range range,
                  SpanIngester::Done done);

  // Durably adds break number `breaks_before`, unless it is there already.
  void add_break(uint64_t breaks_before, LineageBreak facts, Callback<Status> done);

  void on_change(std::function<void()> listener) { listeners_.push_back(std::move(listener)); }

 private:
  void begin_era(Opened opened, const LineageBreak* facts);
  void write_break(LineageBreak facts, Callback<Status> done);
  void screen(absl::AnyInvocable<Result<SpanPtr>()> open,
              Callback<std::optional<Result<Verdict>>> then);
  void offer_shared_part(SpanIngester& ingester, const Draft& draft, Range range,
                         SpanIngester::Done done);
  void announce_change();
  Duration ruled_at(size_t era) const;
  Duration age_at(size_t era, const SpanHeader& header, size_t last_era, Duration log_time) const;
  Position held_after(size_t era) const;
  std::optional<size_t> last_doubting(size_t era, Position plant_position) const;

  StoreContext context_;
  std::vector<LineageBreak> breaks_;
  std::vector<std::unique_ptr<SpanIngester>> ingesters_;
  std::vector<std::shared_ptr<ResolvedSpans>> resolved_;
  std::vector<uint64_t> offsets_;  // by era, from plant positions to shown ones
  bool breaking_ = false;
  std::vector<std::function<void()>> listeners_;
  bool announcing_ = false;
  mutable SnapshotMaker snapshots_{*this};
  Lifetime lifetime_;
};

// Whether the era after this break has the same history as the one before.
bool goes_on_past_a_gap(const LineageBreak& facts);
// Within a store's folder. `facts` is the break before the era, or null for the first.
std::string era_folder_name(size_t era, const LineageBreak* facts);
inline constexpr const char* kBreaksFileName = "breaks";
// None if the file is missing or damaged.
Result<std::vector<LineageBreak>> read_breaks(FileSystem& fs, const std::string& folder);

}  // namespace weir::storage
