// A worker's copy of one source's series names, as DuckDB vectors indexed by series id.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <duckdb.hpp>
#include <mutex>
#include <span>

#include "query/protocol.h"

namespace weir {

// Every table of series starts with these columns.
enum class NameColumn : uint8_t { source, db, key, measurement, tags, field };
inline constexpr size_t kNameColumnCount = 6;

duckdb::LogicalType tags_type();

inline std::string_view view_of(const duckdb::string_t& text) {
  return {text.GetData(), text.GetSize()};
}

using Condition = std::shared_ptr<const duckdb::Expression>;

// Which of the first `checked` series pass some conditions on their names.
struct SeriesSearch {
  std::vector<Condition> conditions;
  std::string time_zone;
  SeriesId checked = 0;
  std::vector<SeriesId> passed;
};

// `extend` runs alone; the rest may then run on any threads.
class NameTable {
 public:
  NameTable(std::string source, uint64_t catalog_id);

  uint64_t catalog_id() const { return catalog_id_; }
  SeriesId size() const { return keys_.size(); }

  // Appends the names of a PinReply.
  Status extend(std::string names);

  // Makes `out` show the column for these series, without copying a name.
  void show(NameColumn column, std::span<const SeriesId> series, duckdb::Vector& out);

  // Appends the ids of the series with this key.
  void find_key(std::string_view key, std::vector<SeriesId>& series);

  // Dashboards repeat their searches, so the last few are kept. `resume` gives the same search as
  // far as it came, or `fresh` itself.
  SeriesSearch resume(SeriesSearch fresh);
  void remember(SeriesSearch search);

 private:
  using Texts = std::vector<duckdb::string_t>;

  // Most queries need neither of these, so each is built on first use.
  void split_keys();
  void index_keys();
  duckdb::string_t keep(const std::string& text);

  const duckdb::Value source_;
  const uint64_t catalog_id_;
  std::deque<std::string> storage_;
  Texts dbs_;
  Texts keys_;
  Texts fields_;

  std::mutex mutex_;
  std::deque<SeriesSearch> searches_;
  Texts measurements_;
  duckdb::unique_ptr<duckdb::Vector> tags_;
  size_t tags_capacity_ = 0;
  absl::flat_hash_map<std::string_view, duckdb::string_t> kept_;
  absl::flat_hash_map<size_t, SeriesId> last_with_hash_;
  std::vector<SeriesId> previous_with_hash_;  // itself if there is none
};

}  // namespace weir
