// From a request's text to a span and back, and the log entries in between.

#include <charconv>

#include "base/test_golden.h"
#include "fuzz/target.h"
#include "lines/plain_fields.h"
#include "plant/api/write_request.h"
#include "plant/log/entry.h"
#include "span/encode.h"

namespace weir::fuzz {
namespace {

std::vector<std::string> bodies() {
  // Only a long body has room for the vectors of plain_fields.h.
  const std::string plain =
      "phasor,unit=7 hz=49.987,angle=-0.000123456789012345,count=-9223372036854775807i,"
      "a_name_that_fills_the_first_vector=9007199254740993,x=.5,y=5. 1800000000000000000\n";
  return {"bay,b=2,a=1 volts=230.1,n=-3i,u=4u,on=t,s=\"a \\\"b\\\"\" 1800000000000000000\n",
          "# comment\r\na\\ b,c\\,=d\\= e\\ =1e-3\r\n\r\nm f=1 -5\nm f=2 -5\nm f=\"x\ny\"",
          plain + plain};
}

BatchWriter batch_of(std::string_view body, const Catalog& catalog, Spellings& spellings) {
  return parse_write(body, {.db = "db"}, catalog, spellings).value().batch;
}

// Whatever a plant has acknowledged must fit in a span that the office accepts.
void check_storable(const Catalog& catalog, SeriesId series_count, const Rows& rows) {
  SpanContents contents{
      .header = {
          .source = "s", .lineage = 1, .last = {.position = {1}}, .series_after = series_count}};
  for (SeriesId id = 0; id < series_count; ++id)
    contents.names.push_back({id, catalog.name(id).copy()});
  const Result<SpanPtr> span = encode_span(contents, rows);
  WEIR_CHECK(span.ok() && verify(**span).ok());
}

const Target kLineProtocol("line_protocol", bodies, [](std::string_view body) {
  Catalog catalog;
  Spellings spellings;
  SeriesId series_count = 0;
  std::array<Rows, 2> rows;
  // The second time, the series are known and take the fast path.
  for (Rows& round : rows) {
    std::string batch;
    batch_of(body, catalog, spellings).append_to(batch);
    WEIR_CHECK(apply_batch(batch, catalog, series_count, round).ok());
  }
  WEIR_CHECK(rows[0].series == rows[1].series && rows[0].time_ns == rows[1].time_ns &&
             rows[0].bits == rows[1].bits && rows[0].texts == rows[1].texts);
  check_storable(catalog, series_count, rows[0]);
  Spellings unknown;
  const WriteOptions names_only{.db = "db", .names_only = true};
  WEIR_CHECK(parse_write(body, names_only, Catalog(), unknown)->batch.row_count() == 0);
});

template <class Number>
bool reads_as(std::string_view text, uint64_t bits) {
  Number number{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc() && end == text.end() && std::bit_cast<uint64_t>(number) == bits;
}

// From wherever the fast lane starts, it reads each number as the standard library does.
const Target kPlainFields("plain_fields", bodies, [](std::string_view body) {
  for (const char& start : body) {
    const char* at = &start;
    std::vector<Line::Field> fields;
    read_plain_fields(body, at, fields);
    for (const Line::Field& field : fields) {
      std::string_view text(field.name.end() + 1, body.end());
      text = text.substr(0, text.find_first_of(", \r\n"));
      WEIR_CHECK(field.name.find_first_of(", =\\\r\n") == std::string_view::npos);
      WEIR_CHECK(field.type == ValueType::integer
                     ? reads_as<int64_t>(text.substr(0, text.size() - 1), field.bits)
                     : reads_as<double>(text, field.bits));
    }
    std::string_view word(&start, body.end());
    word = word.substr(0, word.find('\n'));
    int64_t value = 0;
    if (read_plain_integer(body, word, value)) WEIR_CHECK(reads_as<int64_t>(word, value));
  }
});

std::vector<std::string> entries() {
  Spellings spellings;
  return {*encode_entry(batch_of(bodies()[0], Catalog(), spellings)), *encode_entry(Tick{1}),
          golden("plant-samples-2.bin"), golden("plant-sealed-1.bin"),
          *encode_entry(Act{"who", "delete", "why", Deletion{.series = {1}}, Note{"a", "b"}})};
}

const Target kLogEntry("log_entry", entries, [](std::string_view payload) {
  const Result<PlantEntry> entry = decode_entry(payload);
  if (!entry.ok() || !std::holds_alternative<Samples>(*entry)) return;
  Catalog catalog;
  SeriesId series_count = 0;
  Rows rows;
  if (!apply_batch(std::get<Samples>(*entry).batch, catalog, series_count, rows).ok()) {
    WEIR_CHECK(series_count == 0 && rows.size() == 0);
  }
});

}  // namespace
}  // namespace weir::fuzz
