#include "query/names/name_transfer.h"

#include "query/names/numbering.h"

namespace weir {
namespace {

constexpr size_t kPieceBytes = size_t{256} << 10;

// The indexes that `append_name_at` takes for all of `names`.
std::pair<size_t, size_t> range_of(const Snapshot& snapshot, const Names& names) {
  if (names.matches) return {0, names.matches->size()};
  return {names.first, std::max(names.first, snapshot.series_count())};
}

void append_name_at(size_t index, const Snapshot& snapshot, Names& names) {
  append_name(names.bytes,
              snapshot.catalog().name(names.matches ? (*names.matches)[index] : index));
}

}  // namespace

bool add_few_names(const Snapshot& snapshot, Names& names, size_t& bytes_left) {
  const auto [first, end] = range_of(snapshot, names);
  if (end - first > (bytes_left > 0 ? NameMatch::kSeriesMax : 0)) return false;
  for (size_t index = first; index < end; ++index) append_name_at(index, snapshot, names);
  bytes_left -= std::min(bytes_left, names.bytes.size());
  return true;
}

Status send_names(const Snapshot& snapshot, Names& names,
                  absl::FunctionRef<std::string()> encode_head, AnswerWriter& writer) {
  auto [next, end] = range_of(snapshot, names);
  const auto take_piece = [&] {
    names.bytes.clear();
    while (next < end && names.bytes.size() < kPieceBytes) append_name_at(next++, snapshot, names);
  };
  take_piece();
  names.continued = next < end;
  WEIR_TRY(writer.head(encode_head()));
  while (names.continued && !names.bytes.empty()) {
    take_piece();
    WEIR_TRY(writer.data(names.bytes));
  }
  return ok();
}

Status receive_names(ReplicaLinks::Call& call, Names& names) {
  for (Frame frame; names.continued; names.continued = !frame.body.empty()) {
    WEIR_TRY(call.next(frame));
    if (frame.kind != FrameKind::data) return corrupt("series names are missing");
    names.bytes += frame.body;
  }
  return ok();
}

}  // namespace weir
