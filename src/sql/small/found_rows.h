// What a survey has found for a small statement, as one table.
#pragma once

#include "query/points/survey.h"
#include "span/series_key.h"
#include "sql/protocol/worker_protocol.h"
#include "sql/small/small_statement.h"

namespace weir {

struct FoundSeries {
  // Of a pick of a name or a tag. Nothing for a tag that it lacks.
  std::optional<std::string_view> text_of(const Pick& pick) const;

  std::string_view source;
  SeriesView name;
  mutable std::optional<KeyParts> parts;  // these two once they are needed
  mutable std::string tags_json;
};

// It points into the survey's answer.
struct FoundRows {
  std::vector<FoundSeries> series;
  Page rows;  // in order of source, series and time; a row's series is an index into those above
  QueryOutcome outcome;
};

// Fails if a source was left, or the rows are many.
Result<FoundRows> gather_rows(const std::vector<SourceLocation>& sources,
                              const SurveyAnswer& answer, const SmallStatement& statement);

}  // namespace weir
