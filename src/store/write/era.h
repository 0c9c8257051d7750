// The spans of one lineage, from one break to the next, and the receiver rule over them. No I/O.
//
// The spans are disjoint, and agree at every boundary that two of them share. Those up to `applied`
// have no gap between them.
#pragma once

#include <map>
#include <set>
#include <span>

#include "store/common/applied_notes.h"
#include "store/common/catalog.h"
#include "store/common/holdings.h"
#include "store/disk/ledger.h"

namespace weir::storage {

// Kept as spans come and go: status is asked for ten times a second, however long the history.
struct Tally {
  uint64_t file_bytes = 0;
  uint64_t memory_bytes = 0;
  uint64_t files = 0;
  uint64_t rows = 0;
  uint64_t cold_files = 0;  // their stubs count as files too
  uint64_t cold_bytes = 0;
  uint64_t expired_checksum = 0;

  void add(const Stored& stored) { count(stored, 1); }
  void remove(const Stored& stored) { count(stored, -1); }
  bool operator==(const Tally&) const = default;

 private:
  void count(const Stored& stored, int sign);
};

class Era;

// An earlier era whose history a later one has too, and so also its numbering of series.
struct Forerunner {
  const Era* era = nullptr;
  Position shared_through;
  // Set for an admitted run, which waits for no name. It shares only so many series.
  std::optional<SeriesId> shared_series;
  // Set if the later one simply goes on where this ends: the hash there.
  std::optional<uint64_t> resumed_hash;
  // For an admitted run: the runs that it goes on from, in the order of their positions.
  std::vector<const Era*> runs;
};

class Era {
 public:
  struct Entry : Arrival {
    bool durable = false;      // or else waiting for the journal
    bool damaged = false;      // a sound copy is wanted
    bool proved = false;       // its bytes are wrong; otherwise they only could not be read
    bool outdated = false;     // they are wrong only in having rows that a peer has erased
    bool object_lost = false;  // its stub is sound, but not the object in the cold store
  };
  using Entries = std::map<Position, Entry>;  // by last position

  struct Readable {
    Stored stored;
    size_t span_count = 0;  // how many entries it stands for
  };

  // The first era has no lineage yet, and an origin of 0.
  Era(std::shared_ptr<Catalog> catalog, uint64_t lineage, Position origin,
      Forerunner forerunner = {});

  uint64_t lineage() const { return lineage_; }
  Position origin() const { return origin_; }
  std::optional<uint64_t> origin_hash() const { return forerunner_.resumed_hash; }
  const Mark& floor() const { return floor_; }
  const Mark& sealed() const { return sealed_; }
  const Mark& applied() const { return applied_; }
  const Entries& entries() const { return entries_; }
  bool has(const Stored& stored) const;
  // The entries that end after `applied`, and the others.
  const Tally& held() const { return held_; }
  const Tally& readable() const { return readable_; }
  size_t damaged_count() const { return damaged_.size(); }
  size_t outdated_count() const;  // of those
  // The applied spans that end after `position`, with bundles in place of their parts.
  std::vector<Readable> readable_after(Position position) const;
  // Of everything applied, expired or not.
  const std::shared_ptr<const AppliedNotes>& notes() const { return notes_.notes(); }
  std::shared_ptr<const IdMap> ids() const;
  // Those of them that are not merely presumed. Null if the era has every registration.
  std::shared_ptr<const IdMap> sure_ids() const;
  // The sure ones, or else all: those that its applied spans register or use.
  std::shared_ptr<const IdMap> used_ids() const { return origin_.value > 0 ? sure_ids() : ids(); }
  // Those that may lie after `floor`.
  std::shared_ptr<const std::vector<FirstUse>> first_uses() const;
  // Of the expired spans.
  const std::shared_ptr<const std::vector<StampedAhead>>& erased_ahead() const {
    return erased_ahead_;
  }
  const std::shared_ptr<const std::vector<Boundary>>& epoch_ends() const { return epoch_ends_; }
  int64_t dropped_through_ns() const { return dropped_through_ns_; }  // see Ledger
  // A row written by `written` is noted when it is erased if it is stamped after `ahead_after_ns`.
  // So none that is not noted is stamped after `plausible_through_ns`. The two differ if the
  // plant's clock has since been set, or the plant has been off.
  int64_t ahead_after_ns(const Boundary& written) const;
  int64_t plausible_through_ns(const Boundary& written) const;

  // A lineage break reads this era up to `end`, whether or not that much has arrived.
  void close(Position end);
  std::optional<Position> end() const { return end_; }
  bool complete() const { return end_ && applied_.position() >= *end_; }
  Position read_through() const { return complete() ? *end_ : applied_.position(); }

  // The end of the unbroken run from `applied`, durable or not.
  Position reach() const;
  std::vector<Gap> gaps(const Boundary& newest) const;
  // The parts of damaged files that no patch covers yet.
  std::vector<Range> damage() const;
  // The same, without the files that may yet turn out sound.
  std::vector<Range> proved_damage() const;

  bool wants(Range range, SpanKind kind) const;
  // `inner` are the span's inner boundaries; they may be left out if no span here lies inside it.
  Verdict judge(const SpanHeader& header, std::span<const Boundary> inner) const;
  // Whether `judge` would look at them.
  bool needs_inner_boundaries(Range range) const;
  // Whether the span would be a fork even if nothing were held.
  bool conflicts_with_applied(const SpanHeader& header, std::span<const Boundary> inner) const;
  bool contradicts(uint64_t lineage, std::span<const Epoch> epochs, const Boundary& newest) const;

  // Between these two a sealed span is on its way to the disk, and is judged as if it were here.
  void expect(const SpanHeader& header) { expected_.push_back(header); }
  void stop_expecting(const SpanHeader& header);

  // Takes a span that was judged `apply` or `hold`, in place of those inside it, and applies all
  // that it can. A span that has become needless meanwhile is retired.
  void insert(Arrival arrival, bool durable);
  // Past a skipped gap, each held file names all its series, which would fill the memory. So the
  // era keeps those names once. But a held span may be of another history, so they are only
  // presumed: no live span may use one before a span that is known to be of this history bears it
  // out. Leaves in `arrival` those that must be learned when it is applied.
  void presume_names(Arrival& arrival);
  // Takes out the ids whose names are sure, or follow from the history that was shared.
  void name_by_forerunner(std::vector<SeriesId>& unnamed);
  // For the next span, since that history may have come only after it.
  void retry_names();
  // Whether a span that registers these would give one name two ids. It is then never applied.
  bool repeats_a_name(const std::vector<NamedSeries>& names) const;
  // Puts a merger of applied spans in their place.
  void replace(const Stored& merged);
  // Puts a stub in the place of `file`, unless that has left meanwhile.
  void replace_by_stub(const Stored& file, const Stored& stub);
  // Keeps a merger of applied live spans beside them: a reader then opens one span, not hundreds.
  void add_bundle(const Stored& bundle);
  void mark_durable(std::span<const SpanPtr> spans);
  // For good. A held file is dropped.
  void mark_damaged(const Stored& stored);
  // The same for a sound file that a peer's thinned one must replace.
  void mark_outdated(const Stored& stored);
  // An applied file then counts as damaged, until `mark_readable`. Neither undoes `mark_damaged`.
  void mark_unreadable(const Stored& stored);
  void mark_readable(const Stored& stored);
  // The same for a stub, whatever is found of the stub itself.
  void set_object_lost(const Stored& stored, bool is_lost);
  // Drops the span that ends at `last`, unless it is applied.
  void drop_held(Position last);
  // Drops the chosen ones of those beyond `reach`, and a lineage that only they had claimed. Gives
  // them in order.
  std::vector<Stored> take_held(const std::function<bool(const SpanHeader&)>& chosen);

  // Without names, which take long to copy: see `used_ids`. `floor` is `floor()` or ends an applied
  // span.
  Ledger ledger_at(const Mark& floor) const;
  // Forgets the spans up to the ledger's floor, which may lie beyond `applied`.
  void raise_floor(const Ledger& ledger);

  // The files that have left since the last call.
  std::vector<std::shared_ptr<const SpanFile>> take_retired() { return std::move(retired_); }
  // The same for those that have come.
  std::vector<Stored> take_added() { return std::move(added_); }
  // Rises with every change.
  uint64_t version() const { return version_; }
  // Rises whenever applied rows may have gone: by deletion, expiry or repair.
  uint64_t rewrites() const { return rewrites_; }
  uint64_t stub_changes() const { return stub_changes_; }

 private:
  // Presumed names that are kept out of the catalog until the era's first span shows which of them
  // were registered before it.
  struct EarlyNames {
    Catalog catalog;
    IdMap ids;
    SeriesId admitted = 0;  // the ids below this have been passed on
  };

  int64_t wall_by_present_clock(const Boundary& boundary) const;
  Entry* entry_of(const Stored& stored);
  const Entry* covering(Range range) const;
  bool conflicts(const SpanHeader& header, std::span<const Boundary> inner, Position through) const;
  Tally& tally_of(Position last) { return last > applied_.position() ? held_ : readable_; }
  void put(Entry entry);
  void patch(const Stored& part);
  void erase_inside(Entries& entries, Range range);
  void retire(const Stored& stored);
  void advance();
  std::optional<SeriesId> inherited_id(SeriesId id) const;
  std::optional<SeriesId> shared_id(SeriesId id) const;
  bool knows_all_it_can_inherit() const;
  void name_for_next_span(std::vector<SeriesId>& unnamed);
  void presume(SeriesId id, const SeriesView& name);
  void admit_early_names(SeriesId count);
  void make_sure_of(SeriesId id, const SpanHeader* user = nullptr);
  void bear_out(Entry& entry);
  void bear_out_by_the_run_from(Entries::iterator next);
  void learn_names(const std::vector<NamedSeries>& names, const SpanHeader* user = nullptr);
  void learn_first_uses(const Ledger& ledger);
  void learn_notes(const SpanNotes& notes);

  std::shared_ptr<Catalog> catalog_;
  uint64_t given_lineage_;
  uint64_t lineage_;
  Position origin_;
  Forerunner forerunner_;
  std::optional<Position> end_;
  Mark floor_;
  Mark sealed_;
  Mark applied_;
  Entries entries_;
  Entries patches_;  // files inside a damaged one, until they cover it
  std::map<Position, Readable> bundles_;
  std::vector<SpanHeader> expected_;
  NoteCollector notes_;
  std::shared_ptr<const std::vector<StampedAhead>> erased_ahead_ =
      std::make_shared<std::vector<StampedAhead>>();
  std::shared_ptr<const std::vector<Boundary>> epoch_ends_ =
      std::make_shared<std::vector<Boundary>>();
  int64_t dropped_through_ns_ = INT64_MIN;
  IdMap ids_;
  mutable std::shared_ptr<const IdMap> shared_ids_;
  std::unique_ptr<EarlyNames> early_;  // only while nothing is applied after a break
  IdMap sure_ids_;
  mutable std::shared_ptr<const IdMap> shared_sure_ids_;
  std::vector<FirstUse> first_uses_;
  mutable std::shared_ptr<const std::vector<FirstUse>> shared_first_uses_;
  std::vector<std::shared_ptr<const SpanFile>> retired_;
  std::vector<Stored> added_;
  Tally held_;
  Tally readable_;
  std::set<Position> damaged_;  // of entries
  uint64_t version_ = 0;
  uint64_t rewrites_ = 0;
  uint64_t stub_changes_ = 0;
};

}  // namespace weir::storage
