#include "store/disk/stored.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "span/reader.h"
#include "span/short_reads.h"
#include "store/cold/cold_file.h"

namespace weir::storage {
namespace {

// Far above any plant's limit; bounds the id map of a lineage that starts in mid-history.
constexpr SeriesId kSeriesMax = SeriesId{1} << 27;

Result<std::vector<NamedSeries>> read_new_names(const Span& span, const KnownNames* known) {
  const SpanHeader& header = span.header();
  if (!known && header.series_after == header.series_before) return std::vector<NamedSeries>();
  std::vector<NamedSeries> names;
  size_t count = 0;  // of those that it registers
  WEIR_TRY(span.for_each_name([&](const NamedSeries& named) {
    const bool registered = named.id >= header.series_before;
    count += static_cast<size_t>(registered);
    if (registered || (known && !known->has(named))) names.push_back(named);
  }));
  if (count != header.series_after - header.series_before || header.series_after > kSeriesMax) {
    return corrupt("a span names {} of the series from {} to {}", count, header.series_before,
                   header.series_after);
  }
  absl::flat_hash_set<std::array<std::string_view, 3>> seen;
  for (const auto& [id, name] : names) {
    if (!seen.insert({name.db, name.key, name.field}).second)
      return corrupt("a span gives series {} the name of another", id);
  }
  names.shrink_to_fit();
  return names;
}

Result<std::vector<SeriesId>> read_unnamed(const SpanPtr& span, const SpanNotes& notes,
                                           const IdMap& known) {
  WEIR_ASSIGN(Rows rows, read_all_rows(span));
  std::vector<SeriesId> ids = std::move(rows.series);
  for (const Deletion& deletion : notes.deletions) {
    ids.insert(ids.end(), deletion.series.begin(), deletion.series.end());
  }
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  std::erase_if(ids, [&](SeriesId id) {
    return id >= span->header().series_before || known.to_store(id).has_value();
  });
  ids.shrink_to_fit();
  return ids;
}

}  // namespace

bool KnownNames::has(const NamedSeries& named) const {
  const std::optional<SeriesId> id = ids.to_store(named.id);
  return id && catalog.name(*id) == SeriesView::of(named.name);
}

Status Stored::blame(const Status& failure) const {
  if (!file || (cold && absl::IsUnavailable(failure)) || ShortReads::has_refused()) return failure;
  file->suspect();
  if (cold) cold->forget_cached();
  return at(cold ? cold->object().key : file->path(), failure);
}

uint64_t Stored::local_bytes() const { return cold ? cold->stub_bytes() : span->size_bytes(); }

Stored open_stub(std::shared_ptr<const File> file, uint64_t stub_bytes, std::string key,
                 SpanOutline outline, std::shared_ptr<ColdStore> store) {
  const auto start = [](Extent section) { return section.size > 0 ? section.offset : 0; };
  const auto cold = std::make_shared<const ColdFile>(
      std::move(store), ObjectInfo{std::move(key), outline.size_bytes},
      ColdFile::Local{std::move(file), stub_bytes, start(outline.layout.notes),
                      start(outline.layout.names)});
  return {.span = Span::open(cold, std::move(outline)), .cold = cold};
}

Result<Stored> open_span_or_stub(const std::shared_ptr<const File>& file,
                                 std::shared_ptr<ColdStore> store) {
  Result<SpanPtr> span = Span::open(file);
  if (span.ok()) return Stored{*std::move(span)};
  if (!absl::IsDataLoss(span.status())) return span.status();
  WEIR_ASSIGN(std::optional<Stub> stub, Stub::read(*file));
  if (!stub) return span.status();
  WEIR_ASSIGN(const uint64_t size, file->size());
  return open_stub(file, size, std::move(stub->key), std::move(stub->outline), std::move(store));
}

Result<Arrival> read_arrival(Stored stored, const KnownNames* known) {
  Arrival arrival{.stored = std::move(stored)};
  const SpanPtr& span = arrival.stored.span;
  WEIR_ASSIGN(arrival.notes, span->notes());
  WEIR_ASSIGN(arrival.names, read_new_names(*span, known));
  if (known && span->header().kind == SpanKind::live) {
    WEIR_ASSIGN(arrival.unnamed, read_unnamed(span, arrival.notes, known->ids));
  }
  return arrival;
}

}  // namespace weir::storage
