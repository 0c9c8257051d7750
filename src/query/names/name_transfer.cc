#include "query/names/name_transfer.h"

#include "query/names/numbering.h"

namespace weir {
namespace {

constexpr size_t kPieceBytes = size_t{256} << 10;

}  // namespace

Status send_names(const Snapshot& snapshot, Names& names,
                  absl::FunctionRef<std::string()> encode_head, AnswerWriter& writer) {
  size_t next = names.matches ? 0 : names.first;
  const size_t end = names.matches ? names.matches->size() : snapshot.series_count();
  const auto take_piece = [&] {
    names.bytes.clear();
    for (; next < end && names.bytes.size() < kPieceBytes; ++next) {
      append_name(names.bytes,
                  snapshot.catalog().name(names.matches ? (*names.matches)[next] : next));
    }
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
