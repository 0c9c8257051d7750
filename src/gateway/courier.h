// Takes one chain from the cache to one office, at that office's pace.
//
// Heads and live spans leave as they come. For all else the courier compares the cache with the
// office's stock, asks about the difference, and puts what the office lacks, oldest first. It keeps
// no record of what it has delivered, so an office that is restored is simply fed again.
//
// An office behind a WAN makes each new sealed span from its live spans, so that one is held back.
#pragma once

#include "gateway/cache/kept_heads.h"
#include "gateway/cache/live_cache.h"
#include "gateway/cache/sealed_cache.h"
#include "gateway/door.h"

namespace weir::gateway {

struct Destination {
  std::string name;
  Door& door;
  Checked checked = Checked::no;
};

struct Cache {
  SealedCache sealed;
  LiveCache live;
  KeptHeads heads;
};

class Courier {
 public:
  Courier(Runtime& runtime, std::string source, Destination office, Cache& cache)
      : runtime_(runtime), source_(std::move(source)), office_(std::move(office)), cache_(cache) {}

  const Destination& office() const { return office_; }
  // Null if the office has not enrolled the chain.
  const Stock* stock() const { return office_.door.stock(source_); }
  bool is_open() const;

  // `spans` are the live ones that the file has completed.
  void hear(const Upload& upload, const std::vector<LiveCache::Entry>& spans);
  // Need not wait for the next look through the cache.
  void hurry(const SpanId& span);
  void tick();

  // Whether the office has the span, or will not take it.
  bool is_settled(const SpanId& span) const;
  // Whether the office has turned the span down, and might take it from its present sender.
  bool wants_newer_proof(const SpanId& span) const;
  // Empty until a replica has taken the span, or an attempt has failed since `since`.
  std::optional<Status> outcome_of(const SpanId& span, Duration since) const;

  // Of the cached spans that the office lacks.
  uint64_t waiting_bytes() const { return waiting_bytes_; }
  std::optional<Position> waiting_after() const;
  uint64_t refused_spans() const { return refused_spans_; }
  const Status& last_refusal() const { return last_refusal_; }

 private:
  struct Errand {
    enum class Step : uint8_t { resting, asking, putting };
    enum class Answer : uint8_t { none, later, has, refused };

    Step step = Step::resting;
    Answer answer = Answer::none;
    Duration ask_at{};
    Duration answered_at{};  // when the answer last changed
    bool was_put = false;
    Status failure;
    Duration failed_at{};

    bool is_settled() const { return answer == Answer::has || answer == Answer::refused; }
  };
  struct Queue {
    std::set<SpanId> spans;
    size_t under_way = 0;
    uint64_t bytes_under_way = 0;
  };

  std::optional<SpanOrigin> origin_of(const SpanId& span) const;
  Queue& queue_of(const SpanId& span) { return span.kind == SpanKind::live ? live_ : sealed_; }
  bool has_been_sent_all_rows(const SpanId& span, const Stock& stock) const;
  void heed(const Stock& stock);
  void survey(const Stock& stock);
  void tell_heads(absl::FunctionRef<bool(const KeptHead&)> chosen);
  void ask();
  void put_more();
  void put(const SpanId& span);
  void was_put(const SpanId& span, const Result<Need>& need);
  void answered(const SpanId& span, const Result<Need>& need);

  Runtime& runtime_;
  std::string source_;
  Destination office_;
  Cache& cache_;

  std::map<SpanId, Errand> errands_;  // for the spans that the stock does not cover
  // Sealed spans that the office should be merging by itself, and how long they wait for that.
  std::map<SpanId, Duration> merging_until_;
  Queue to_ask_;
  Queue live_;
  Queue sealed_;
  Duration survey_at_ = Duration::min();

  bool was_open_ = false;
  uint64_t generation_ = 0;
  std::vector<PublicKey> keys_;
  std::optional<uint64_t> missed_after_;  // the serial of the last head before a break
  std::vector<Arrival> missed_;
  std::set<uint64_t> told_epochs_;  // since the last break or generation

  uint64_t waiting_bytes_ = 0;
  uint64_t refused_spans_ = 0;
  Status last_refusal_;
};

}  // namespace weir::gateway
