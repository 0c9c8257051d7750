#include "office/replica/tail.h"

#include <algorithm>
#include <ranges>

#include "base/log.h"

namespace weir::office {
namespace {

constexpr uint64_t kReplyBytesMax = uint64_t{1} << 20;
constexpr size_t kReplySpansMax = 256;
constexpr Duration kFetchTimeout = 3s;
constexpr Duration kRetryAfter = 1s;
constexpr Duration kWantedFor = 1s;

// Not a lane of the history's copy, which is busy for hours.
Lane lane_of(const OfficeStore& store) { return "tail-" + store.source(); }

Result<TailFetch::Reply> read_spans(const std::vector<SpanPtr>& spans, const TailFetch& fetch) {
  TailFetch::Reply reply;
  uint64_t room = kReplyBytesMax;
  uint64_t offset = fetch.offset;
  if (offset > 0 && (spans.empty() || spans.front()->fingerprint() != fetch.fingerprint ||
                     offset >= spans.front()->size_bytes())) {
    return unavailable("that span has been merged with others");
  }
  for (const SpanPtr& span : spans) {
    const uint64_t size = span->size_bytes() - offset;
    if (size > room && !reply.spans.empty()) break;
    WEIR_ASSIGN(reply.spans.emplace_back(), span->read(offset, std::min(size, room)));
    if (size > room) {
      reply.unfinished = span->fingerprint();
      break;
    }
    room -= size;
    offset = 0;
  }
  return reply;
}

// The first span of a run is taken on the peer's word. The board compares the hashes at their ends.
Result<std::vector<SpanPtr>> check_spans(TailFetch::Reply reply, std::optional<Landmark> tip) {
  std::vector<SpanPtr> spans;
  for (std::string& bytes : reply.spans) {
    WEIR_ASSIGN(SpanPtr span, Span::open(share(std::move(bytes))));
    WEIR_TRY(verify_bytes(*span));
    if (tip && span->header().after.landmark() != *tip) {
      WEIR_ASSIGN(const std::vector<Boundary> inner, span->inner_boundaries());
      if (std::ranges::count(inner, *tip, &Boundary::landmark) == 0)
        return refused("a span does not continue the tail");
    }
    tip = span->header().last.landmark();
    spans.push_back(std::move(span));
  }
  return spans;
}

}  // namespace

auto Tail::load(FileSystem& fs, const std::string& folder) -> Disk {
  const auto log = std::make_shared<TailLog>(fs, folder + "/tail");
  return {log, log->recover().value_or(std::vector<TailLog::Entry>())};
}

void Tail::answer(Runtime& runtime, const OfficeStore& store, const TailFetch& fetch,
                  Calls::Respond<TailFetch> respond) {
  if (store.complete_through().era != store.breaks().size())
    return respond(unavailable("{} stops in an earlier lineage", store.source()));
  const uint64_t shown_offset = store.position().value - store.applied().position.value;
  const uint64_t beyond = store.position().value - std::min(fetch.after, store.position()).value;
  const Position after =
      store.applied().position - std::min(beyond, store.applied().position.value);
  runtime.offload(
      lane_of(store),
      [spans = store.spans_after(after, kReplySpansMax), fetch, shown_offset] {
        Result<TailFetch::Reply> reply = read_spans(spans, fetch);
        if (reply.ok()) reply->shown_offset = shown_offset;
        return reply;
      },
      std::move(respond));
}

std::optional<uint64_t> Tail::hash_at(Position position) const {
  if (position == run_->base.position) return run_->base.hash;
  const auto run = entries_ | std::views::drop(entries_.size() - run_->length);
  const auto found = std::ranges::lower_bound(
      run, position, {}, [](const TailLog::Entry& entry) { return entry.last.position; });
  if (found == run.end() || found->last.position != position) return std::nullopt;
  return found->last.hash;
}

bool Tail::leads_through(const board::Chain& chain) const {
  return run_ && run_->ruling == chain.ruling && hash_at(chain.point.position) == chain.point.hash;
}

std::optional<board::Report> Tail::report(const board::Chain& chain) const {
  if (!leads_through(chain) || run_->length == 0) return std::nullopt;
  board::Report report{.ruling = chain.ruling, .knew = chain.point.position};
  const size_t recent = std::min(run_->length, board::Report::kRecentPoints);
  for (const TailLog::Entry& entry : entries_ | std::views::drop(entries_.size() - recent))
    report.points.push_back(entry.last);
  std::vector<Position> wanted = chain.asked;
  wanted.push_back(chain.point.position);
  for (const Position position : wanted) {
    if (report.omits(position)) report.passed.emplace_back(position, hash_at(position).value_or(0));
  }
  return report;
}

void Tail::copy(const board::Chain& chain, const NodeName& peer) {
  wanted_at_ = runtime_.now();
  if (is_busy_ || runtime_.now() < rests_until_) return;
  if (!leads_through(chain)) {
    run_ = {chain.ruling, chain.point};
    run_->base.through_ns.reset();
  }
  fetch(peer, "", 0);
}

void Tail::fail(const Status& why) {
  log::debug("the tail of {}: {}", store_.source(), message_of(why));
  is_busy_ = false;
  rests_until_ = runtime_.now() + kRetryAfter;
}

// `begun` has the pieces so far of a large span.
void Tail::fetch(const NodeName& peer, std::string begun, uint64_t fingerprint) {
  is_busy_ = true;
  const TailFetch request{store_.source(), run_->ruling, tip().position, begun.size(), fingerprint};
  auto fetched = [this, peer, begun = std::move(begun)](Result<TailFetch::Reply> reply) mutable {
    if (!reply.ok()) return fail(reply.status());
    is_busy_ = !reply->spans.empty();
    if (!is_busy_) return;
    begun += reply->spans.front();
    if (reply->unfinished != 0) return fetch(peer, std::move(begun), reply->unfinished);
    reply->spans.front() = std::move(begun);
    keep(peer, *std::move(reply));
  };
  calls_.call(peer, request, kFetchTimeout, lifetime_.guard(std::move(fetched)));
}

void Tail::keep(const NodeName& peer, TailFetch::Reply reply) {
  const uint64_t offset = reply.shown_offset;
  std::optional<Landmark> last;
  if (run_->length > 0) last = {tip().position - offset, tip().hash};
  runtime_.offload(
      lane_of(store_),
      [log = log_, reply = std::move(reply), last, offset,
       ruling = run_->ruling]() mutable -> Result<std::vector<TailLog::Entry>> {
        WEIR_ASSIGN(const std::vector<SpanPtr> spans, check_spans(std::move(reply), last));
        return log->write(ruling, offset, spans);
      },
      lifetime_.guard([this, peer](const Result<std::vector<TailLog::Entry>>& written) {
        if (!written.ok()) {
          run_.reset();
          fail(written.status());
          return changed_();
        }
        std::ranges::copy(*written, std::back_inserter(entries_));
        run_->length += written->size();
        is_busy_ = false;
        if (runtime_.now() < wanted_at_ + kWantedFor) fetch(peer, "", 0);
        changed_();
      }));
}

// A ruling needs two replicas that are whole, or gives up what was shown.
void Tail::tend(const board::Chain& chain, bool is_last) {
  if (entries_.empty() || is_busy_ || runtime_.now() < rests_until_) return;
  const auto next = std::ranges::find_if(entries_, [&](const TailLog::Entry& entry) {
    return entry.ruling == chain.ruling && entry.last.position > store_.position();
  });
  if (next != entries_.end()) {
    if (is_last && store_.complete_through().era == store_.breaks().size())
      feed_store(next - entries_.begin());
    return;
  }
  is_busy_ = true;
  run_.reset();
  runtime_.offload(
      lane_of(store_), [log = log_] { return log->remove(); },
      lifetime_.guard([this](const Status& removed) {
        if (!removed.ok()) return fail(removed);
        is_busy_ = false;
        entries_.clear();
      }));
}

void Tail::feed_store(size_t index) {
  is_busy_ = true;
  auto offered = [this, index](const Result<Verdict>& verdict) {
    if (verdict.ok() && *verdict == Verdict::apply && index + 1 < entries_.size())
      return feed_store(index + 1);
    fail(verdict.status());
  };
  runtime_.offload(
      lane_of(store_), [log = log_, number = entries_[index].number] { return log->read(number); },
      lifetime_.guard([this, offered](const Result<SharedBytes>& bytes) {
        if (!bytes.ok()) return fail(bytes.status());
        store_.offer(*bytes, lifetime_.guard(offered));
      }));
}

}  // namespace weir::office
