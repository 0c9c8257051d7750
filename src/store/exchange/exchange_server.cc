#include "store/exchange/exchange_server.h"

namespace weir::storage::exchange {
namespace {

using Prepared = absl::AnyInvocable<Answer()>;

Prepared ready(Answer answer) {
  return [answer = std::move(answer)]() mutable { return std::move(answer); };
}

Prepared chunk_of(const Stored& stored, uint64_t offset) {
  return [stored, offset]() -> Answer {
    const uint64_t size = stored.span->size_bytes();
    if (offset >= size) return Failure{"the file is shorter"};
    auto bytes = stored.span->read(offset, std::min<uint64_t>(kReplyBytesMax, size - offset));
    if (!bytes.ok()) return Failure{message_of(stored.blame(bytes.status()))};
    return Chunk{stored.range(), stored.file->name().serial, size, offset, *std::move(bytes)};
  };
}

// One file, or a run of live spans.
std::optional<Prepared> first_for(const Era& era, const Need& need) {
  LiveSpans live;
  size_t bytes = 0;
  for (auto next = era.entries().upper_bound(need.range.after);
       next != era.entries().end() && bytes < kReplyBytesMax; ++next) {
    const Stored& stored = next->second.stored;
    if (!stored.range().overlaps(need.range)) break;
    if (next->second.damaged || (need.files_only && !stored.file)) continue;
    if (stored.file) {
      if (live.spans.empty()) return chunk_of(stored, 0);
      break;
    }
    live.spans.push_back(*stored.span->bytes());
    live.last = next->first;
    bytes += stored.span->size_bytes();
  }
  if (live.spans.empty()) return std::nullopt;
  return ready(std::move(live));
}

Prepared answer_next(const SpanIngester& ingester, const Next& next) {
  const Era& era = ingester.era();
  if (era.floor().position() > next.applied) {
    return [make = ingester.ledger_maker(era.floor())]() mutable -> Answer {
      return LedgerFile{encode_ledger(make())};
    };
  }
  for (const Need& need : next.needs) {
    if (std::optional<Prepared> found = first_for(era, need)) return *std::move(found);
  }
  return ready(Nothing{});
}

const Stored* file_at(const Era& era, Range range) {
  const auto found = era.entries().find(range.last);
  if (found == era.entries().end()) return nullptr;
  const Stored& stored = found->second.stored;
  return stored.file && stored.range() == range ? &stored : nullptr;
}

}  // namespace

Prepared prepare_answer(const History& history, const Request& request) {
  const Next* next = std::get_if<Next>(&request.body);
  if (next && next->breaks < history.breaks().size()) {
    return ready(Break{next->breaks, history.breaks()[next->breaks]});
  }
  if (request.era >= history.ingesters().size()) return ready(Nothing{});
  const SpanIngester& ingester = *history.ingesters()[request.era];
  if (next) return answer_next(ingester, *next);

  if (const More* more = std::get_if<More>(&request.body)) {
    const Stored* stored = file_at(ingester.era(), more->range);
    if (!stored || stored->file->name().serial != more->serial) {
      return ready(Failure{"the file was replaced"});
    }
    return chunk_of(*stored, more->offset);
  }
  if (const Stored* stored = file_at(ingester.era(), std::get<Suspect>(request.body).range)) {
    stored->file->suspect();
  }
  return ready(Nothing{});
}

}  // namespace weir::storage::exchange
