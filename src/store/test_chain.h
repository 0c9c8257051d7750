// For this module's tests: a plant that makes a seeded history, and a plain model of reading it.
#pragma once

#include <map>

#include "base/hash.h"
#include "span/delete_pattern.h"
#include "span/test_spans.h"
#include "store/common/lineage_break.h"
#include "store/read/snapshot.h"
#include "store/test_selection.h"

namespace weir::test_store {

using test_spans::kStartNs;
using test_spans::must;

inline constexpr int64_t kSecondNs = 1'000'000'000;

struct Write {
  std::string key;  // and after a space the field, unless that is "v"
  int64_t time_ns = 0;
  ValueType type = ValueType::float64;
  uint64_t bits = 0;
  std::string text;
  Position position;

  bool operator==(const Write&) const = default;
  friend std::ostream& operator<<(std::ostream& out, const Write& write) {
    return out << fmt::format("{} at {} = {}{} ({})", write.key, write.time_ns, write.bits,
                              write.text, write.position);
  }
};

struct Erasure {
  std::vector<std::string> keys;
  int64_t from_ns = 0;
  int64_t to_ns = 0;
  std::string detail;                    // for the audit trail
  std::optional<SeriesPattern> pattern;  // which `keys` must be the plant's matches of
};

// By key and time.
using Table = std::map<std::pair<std::string, int64_t>, Write>;

struct Tick {
  std::vector<Write> writes;
  std::optional<Erasure> erasure;
  bool closes_seal = false;
  bool opens_epoch = false;
  bool accepts_clock = false;
};

// A tick takes a second and three positions. A copy of a Chain, reseeded, is a cloned plant.
class Chain {
 public:
  explicit Chain(uint64_t seed) : random(seed), lineage_(random() | 1) {}

  SpanPtr add(Tick tick) {
    SpanContents contents{.header = next_header(tick.closes_seal)};
    SpanHeader& header = contents.header;
    const Position position = header.last.position;
    Rows rows;
    for (Write& write : tick.writes) {
      write.position = position;
      const auto [known, added] = ids_.try_emplace(write.key, names_.size());
      if (added) {
        const size_t space = write.key.find(' ');
        names_.push_back({"", write.key.substr(0, space),
                          space == std::string::npos ? "v" : write.key.substr(space + 1)});
        contents.names.push_back({known->second, names_.back()});
      }
      if (write.type == ValueType::string) {
        append_text_row(rows, known->second, write.time_ns, write.text, position);
      } else {
        append_row(rows, known->second, write.time_ns, write.type, write.bits, position);
      }
    }
    header.series_after = names_.size();
    add_notes(tick, position, contents.notes);
    ticks_.push_back(std::move(tick));
    live.push_back(must(encode_span(contents, rows)));
    if (header.closes_seal()) seal();
    return live.back();
  }

  // Uneven series, rewrites, late rows, all types, and now and then a deletion or a new leader.
  void add_random(size_t count, size_t rows_max = 12) {
    for (size_t i = 0; i < count; ++i) {
      Tick tick{.closes_seal = random() % 5 == 0, .opens_epoch = random() % 20 == 0};
      for (size_t row = random() % (rows_max + 1); row > 0; --row) {
        tick.writes.push_back(random_write());
      }
      if (!names_.empty() && random() % 15 == 0) {
        const int64_t from_ns = random_write().time_ns;
        tick.erasure = {{names_[random() % names_.size()].key}, from_ns, from_ns + 9 * kSecondNs};
      }
      add(std::move(tick));
    }
  }

  // `count` seals of two ticks, each writing one new sample of "a" and of "b".
  void add_seals(size_t count) {
    for (size_t i = 0; i < 2 * count; ++i) {
      add({.writes = {{"a", now_ns(), ValueType::integer, live.size()},
                      {"b", now_ns(), ValueType::integer, live.size()}},
           .closes_seal = i % 2 == 1});
    }
  }

  uint64_t lineage() const { return lineage_; }
  const Boundary& last() const { return live.back()->header().last; }
  int64_t now_ns() const { return kStartNs + static_cast<int64_t>(live.size() + 1) * kSecondNs; }

  // Plays a tick onto `table`, with `offset` added to its positions.
  static void play(const Tick& tick, Table& table, uint64_t offset = 0) {
    for (Write write : tick.writes) {
      write.position = write.position + offset;
      table[{write.key, write.time_ns}] = write;
    }
    if (!tick.erasure) return;
    for (const std::string& key : tick.erasure->keys) {
      table.erase(table.lower_bound({key, tick.erasure->from_ns}),
                  table.upper_bound({key, tick.erasure->to_ns}));
    }
  }

  void play(Range range, Table& table, uint64_t offset = 0) const {
    for (size_t i = range.after.value / 3; i < std::min(ticks_.size(), range.last.value / 3); ++i) {
      play(ticks_[i], table, offset);
    }
  }

  Table table_at(Position position) const {
    Table table;
    play({Position{}, position}, table);
    return table;
  }

  const std::vector<Tick>& ticks() const { return ticks_; }

  std::mt19937_64 random;
  std::vector<SpanPtr> live;
  std::vector<SpanPtr> sealed;
  std::vector<Epoch> epochs;
  int64_t clock_error_ns = 0;  // of the plant's wall clock

 private:
  SpanHeader next_header(bool closes_seal) {
    SpanHeader header{.source = "s01", .lineage = lineage_};
    if (!live.empty()) header.after = last();
    header.last = {header.after.position + 3, random(), header.after.log_time + 1s,
                   now_ns() + clock_error_ns};
    header.seals_before = sealed.size();
    header.seals_after = sealed.size() + (closes_seal ? 1 : 0);
    header.series_before = names_.size();
    return header;
  }

  void add_notes(const Tick& tick, Position position, SpanNotes& notes) {
    if (live.empty() || tick.opens_epoch) {
      epochs.push_back({position - 2, live.empty() ? lineage_ : random(),
                        live.empty() ? Landmark() : last().landmark()});
      notes.epochs.push_back(epochs.back());
    }
    if (tick.accepts_clock) notes.audit.push_back({position, now_ns(), "admin", "clock"});
    if (!tick.erasure) return;
    Deletion deletion{position, {}, tick.erasure->from_ns, tick.erasure->to_ns};
    for (const std::string& key : tick.erasure->keys) deletion.series.push_back(ids_.at(key));
    std::ranges::sort(deletion.series);
    notes.deletions.push_back(deletion);
    notes.audit.push_back({position, now_ns(), "admin", "delete", tick.erasure->detail});
    if (!tick.erasure->pattern) return;
    const auto registered = static_cast<SeriesId>(names_.size());
    const Duration log_time = live.empty() ? Duration(1s) : last().log_time + 1s;
    notes.audit.push_back(
        pattern_event(notes.audit.back(), {*tick.erasure->pattern, registered, log_time}));
  }

  void seal() {
    const size_t first = sealed.empty() ? 0 : sealed.back()->header().last.position.value / 3;
    sealed.push_back(must(merge_spans(
        std::span(live).subspan(first),
        {.name_of = [this](SeriesId id) -> Result<SeriesName> { return names_[id]; }})));
  }

  Write random_write() {
    const uint64_t series = random() % (1 + random() % (3 + live.size() / 4));
    const auto late_s = static_cast<int64_t>(random() % 3 == 0 ? random() % 40 : random() % 2);
    Write write{fmt::format("m{}", series), now_ns() - late_s * kSecondNs,
                static_cast<ValueType>(random() % 9 == 0 ? random() % 5 : series % 5),
                random() % 2};
    if (write.type == ValueType::string) {
      write.text = fmt::format("text {}", std::exchange(write.bits, 0));
    }
    return write;
  }

  uint64_t lineage_;
  std::vector<Tick> ticks_;
  std::map<std::string, SeriesId> ids_;
  std::vector<SeriesName> names_;
};

inline Write write_at(const Snapshot& snapshot, const Rows& rows, size_t row) {
  Write write{std::string(snapshot.catalog().name(rows.series[row]).key),
              rows.time_ns[row],
              rows.type[row],
              rows.bits[row],
              "",
              rows.position.empty() ? Position{} : rows.position[row]};
  if (write.type == ValueType::string) write.text = rows.texts[std::exchange(write.bits, 0)];
  return write;
}

// Also checks the order of the rows.
inline Result<Table> read_table(const Snapshot& snapshot, const Selection& selection,
                                bool positions = true) {
  Table table;
  std::optional<std::pair<SeriesId, int64_t>> previous;
  const auto scan = snapshot.scan(selection, {.positions = positions});
  for (Rows rows;;) {
    WEIR_ASSIGN(const bool more, scan->next(rows));
    if (!more) return table;
    for (size_t row = 0; row < rows.size(); ++row) {
      const std::pair place(rows.series[row], rows.time_ns[row]);
      EXPECT_LT(std::exchange(previous, place), place);
      const Write write = write_at(snapshot, rows, row);
      table[{write.key, write.time_ns}] = write;
    }
  }
}

inline Table table_of(const SnapshotPtr& snapshot) {
  return must(read_table(*snapshot, everything(*snapshot)));
}

// The break after `old`, when a copy that had its history through `shared` has come to `restored`.
inline LineageBreak restored_from(const Chain& old, Position shared, const Chain& restored) {
  return {.old_last = old.last().position,
          .lineage = old.lineage(),
          .shared_through = shared,
          .doubted_through = restored.last().position};
}

}  // namespace weir::test_store
