// A worker's copy of one source's series names, as DuckDB vectors: all of them, or those that
// matched one scan.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <duckdb.hpp>
#include <mutex>
#include <span>

#include "query/names/numbering.h"
#include "query/protocol.h"
#include "sql/protocol/scan_columns.h"

namespace weir {

duckdb::LogicalType tags_type();

inline std::string_view view_of(const duckdb::string_t& text) {
  return {text.GetData(), text.GetSize()};
}

using Condition = std::shared_ptr<const duckdb::Expression>;

// Which of the first `checked` series pass some conditions on their names.
struct SeriesSearch {
  std::vector<Condition> conditions;
  std::string session;  // what else their values depend on, such as the time zone
  SeriesId checked = 0;
  std::vector<SeriesId> passed;
};

// `extend` runs alone; the rest may then run on any threads.
class NameTable {
 public:
  NameTable(std::string source, uint64_t catalog_id);

  uint64_t catalog_id() const { return catalog_id_; }
  SeriesId size() const { return keys_.size(); }

  // Roughly.
  size_t memory_bytes() const;
  // The series that it holds, unless it holds all.
  const std::optional<std::vector<SeriesId>>& matches() const { return matches_; }

  // Whether a replica chose those, by the scan's NameMatch.
  bool was_matched() const { return matches_ && was_matched_; }
  // A table of those of its series that one of the patterns matches.
  std::shared_ptr<NameTable> within(const std::vector<std::string>& patterns);
  // A table of these of its series.
  std::shared_ptr<NameTable> only(std::vector<SeriesId> series) const;

  // Matches go into a table of their own.
  Status extend(Names names);

  // For a scan of series that it holds, and that it must outlive.
  Numbering numbering() const;

  // Makes `out` show the column for these series, without copying a name.
  void show(NameColumn column, std::span<const SeriesId> series, duckdb::Vector& out);

  // Drops the series that have no tag with this value. Only for a table of all series.
  void keep_with_tag_value(std::string_view value, std::vector<SeriesId>& series);

  // Dashboards repeat their searches, so the last few are kept. `resume` gives the same search as
  // far as it came, or `fresh` itself.
  SeriesSearch resume(SeriesSearch fresh);
  void remember(SeriesSearch search);

 private:
  using Texts = std::vector<duckdb::string_t>;

  void show_rows(NameColumn column, std::span<const SeriesId> rows, duckdb::Vector& out);
  // Most queries need no tags, so this runs on first use.
  void split_keys();
  duckdb::string_t keep(const std::string& text);

  const duckdb::Value source_;
  const uint64_t catalog_id_;
  std::optional<std::vector<SeriesId>> matches_;
  bool was_matched_ = true;
  size_t text_bytes_ = 0;
  std::deque<std::string> storage_;
  Texts dbs_;
  Texts keys_;
  Texts fields_;

  std::mutex mutex_;
  std::deque<SeriesSearch> searches_;
  std::map<std::vector<std::string>, std::shared_ptr<NameTable>> by_patterns_;
  Texts measurements_;
  std::vector<uint64_t> tag_signs_;  // for each series, a few bits for each of its tags' values
  duckdb::unique_ptr<duckdb::Vector> tags_;
  size_t tags_capacity_ = 0;
  absl::flat_hash_map<std::string_view, duckdb::string_t> kept_;
};

}  // namespace weir
