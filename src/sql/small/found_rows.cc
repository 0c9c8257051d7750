#include "sql/small/found_rows.h"

#include "query/notices.h"
#include "query/points/visit_sink.h"
#include "sql/output/spelling.h"

namespace weir {
namespace {

template <class T>
void move_to_end(std::vector<T>& from, std::vector<T>& to) {
  if (to.empty()) return to.swap(from);
  std::ranges::move(from, std::back_inserter(to));
}

// `ids` are those of the series from `first` on.
Status append_page(Page page, const std::vector<SeriesId>& ids, SeriesId first, Page& all) {
  auto id = ids.begin();
  for (SeriesId& series : page.series) {
    while (id != ids.end() && *id != series) ++id;
    if (id == ids.end()) return corrupt("a row of an unknown series");
    series = first + (id - ids.begin());
  }
  all.cells.resize(page.cells.size());
  for (size_t cell = 0; cell < page.cells.size(); ++cell) {
    auto& [types, bits] = page.cells[cell];
    for (size_t row = 0; !all.texts.empty() && row < types.size(); ++row) {
      if (types[row] == ValueType::string) bits[row] += all.texts.size();
    }
    move_to_end(types, all.cells[cell].type);
    move_to_end(bits, all.cells[cell].bits);
  }
  move_to_end(page.series, all.series);
  move_to_end(page.time_ns, all.time_ns);
  move_to_end(page.texts, all.texts);
  return all.size() <= VisitSink::kRowsMax ? ok() : too_large("the statement has many rows");
}

Status append_pin(const std::string& source, const PinsReply::Pin& pin, uint32_t wanted_cells,
                  FoundRows& found) {
  const auto first = static_cast<SeriesId>(found.series.size());
  ByteReader names(pin.reply.names.bytes);
  for (size_t count = 0; count < pin.reply.scanned.size(); ++count)
    found.series.push_back({source, {names.sized(), names.sized(), names.sized()}});
  if (!names.finished()) return corrupt("malformed series names");
  for (const std::string& bytes : pin.pages) {
    Page page;
    WEIR_TRY(decode_page(bytes, wanted_cells, page));
    WEIR_TRY(append_page(std::move(page), pin.reply.scanned, first, found.rows));
  }
  found.outcome.sources.emplace(source, seen_in(pin.reply));
  return ok();
}

void spell_tags(const std::vector<Tag>& tags, std::string& json) {
  TextOut out(json);
  out += '{';
  for (const Tag& tag : tags) {
    if (&tag != tags.data()) out += ',';
    append_json_string(tag.name, out);
    out += ':';
    append_json_string(tag.value, out);
  }
  out += '}';
}

}  // namespace

std::optional<std::string_view> FoundSeries::text_of(const Pick& pick) const {
  const bool is_tag = pick.kind == Pick::Kind::tag;
  if (!is_tag && pick.name == NameColumn::source) return source;
  if (!is_tag && pick.name == NameColumn::db) return name.db;
  if (!is_tag && pick.name == NameColumn::key) return name.key;
  if (!is_tag && pick.name == NameColumn::field) return name.field;
  if (!parts) parts = split_key(name.key);
  if (is_tag) {
    const auto tag = std::ranges::find(parts->tags, pick.tag, &Tag::name);
    return tag != parts->tags.end() ? std::optional<std::string_view>(tag->value) : std::nullopt;
  }
  if (pick.name == NameColumn::measurement) return parts->measurement;
  if (tags_json.empty()) spell_tags(parts->tags, tags_json);
  return tags_json;
}

Result<FoundRows> gather_rows(const std::vector<SourceLocation>& sources,
                              const SurveyAnswer& answer, const SmallStatement& statement) {
  if (!answer.finds.left.empty()) return too_large("a source is left");
  FoundRows found;
  std::vector<std::string>& notices = found.outcome.notices;
  auto troubled = answer.troubled.begin();
  const auto tell_of_troubled_before = [&](uint32_t source) {
    for (; troubled != answer.troubled.end() && troubled->source < source; ++troubled) {
      add_notices(sources[troubled->source].source, troubled->trouble.status,
                  troubled->trouble.has_breaks, notices);
    }
  };
  for (const PinsReply::Pin& pin : answer.finds.pins) {
    const std::string& source = sources[pin.source].source;
    tell_of_troubled_before(pin.source);
    add_notices(source, pin.reply.status, !pin.reply.breaks.empty(), notices);
    WEIR_TRY(append_pin(source, pin, statement.wanted_cells, found));
  }
  tell_of_troubled_before(UINT32_MAX);
  if (passes_over_a_sample(statement.kind, found.rows)) notices.emplace_back(kPassedOverNotice);
  if (withholds_a_back_fill(statement.kind, found.rows)) notices.emplace_back(kBackFillNotice);
  return found;
}

}  // namespace weir
