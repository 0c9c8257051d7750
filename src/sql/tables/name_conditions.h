// Applies conditions on a series' names. Each is over a scan's table (see `over_table`), and the
// lists of series are sorted, and stay so.
#pragma once

#include "sql/tables/name_table.h"

namespace weir {

// Adds a condition that lists dbs, keys, fields, measurements or a tag's values, which a replica
// can apply by itself. False for any other, and for a second one on db, key or field.
bool add_to_match(const duckdb::Expression& condition, NameMatch& names);

// The text in `key LIKE 'text%'`. Empty for any other condition.
std::string key_prefix_in(const duckdb::Expression& condition);

// What every series that passes has in its names, if the condition tells.
std::optional<NameMatch::Clue> clue_in(const duckdb::Expression& condition);
// The same for a series that one of a token's patterns matches.
NameMatch::Clue clue_in(const std::vector<std::string>& patterns);

// Applies a condition that lists sources. False, with nothing dropped, for any other.
bool keep_listed_sources(const duckdb::Expression& condition, std::vector<std::string>& sources);

// Quickly drops series that cannot pass a `tags[...] = 'text'`; the others may yet fail it. Only
// for a table of all series.
void narrow_by_tag_values(const std::vector<Condition>& conditions, NameTable& names,
                          std::vector<SeriesId>& series);

// Leaves the series that pass all conditions. Throws if one cannot be evaluated for those.
void keep_passing_all(duckdb::ClientContext& context, std::vector<Condition> conditions,
                      NameTable& names, std::vector<SeriesId>& series);

}  // namespace weir
