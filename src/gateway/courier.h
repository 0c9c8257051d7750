// Takes one chain from the cache to one office, at that office's pace.
//
// Heads and live spans leave as they come, unless a backlog has filled the WAN. For all else the
// courier compares the cache with the office's stock, asks about the difference, and puts what the
// office lacks, oldest first. It keeps no record of what it has delivered, so an office that is
// restored is simply fed again.
//
// An office behind a WAN makes each new sealed span from its live spans, so that one is held back.
#pragma once

#include <deque>

#include "gateway/herald.h"

namespace weir::gateway {

class Courier {
 public:
  Courier(Environment environment, std::string source, Destination office, Cache& cache)
      : runtime_(environment.runtime),
        source_(std::move(source)),
        office_(std::move(office)),
        cache_(cache),
        herald_(environment, source_, office_, cache) {}

  const Destination& office() const { return office_; }
  // Null if the office has not enrolled the chain.
  const Stock* stock() const { return office_.door.stock(source_); }
  bool is_open() const;

  // `spans` are the live ones that the file has completed.
  void hear(const Upload& upload, const std::vector<LiveCache::Entry>& spans);
  void hear_of_damage(const Upload& upload);
  // Need not wait for the next look through the cache.
  void hurry(const SpanId& span);
  void tick();

  // Whether the office has this very span, or has said that it does not take the chain.
  bool is_delivered(const SpanId& span) const;
  // Call it before a span leaves the cache for lack of room. Gives the bytes that the office is
  // sure to have missed by that.
  uint64_t note_dropped(const SpanId& span);
  // Of spans that were dropped before the office's first answer to this process. It may have them.
  uint64_t doubtful_bytes() const { return doubtful_bytes_; }
  // Ends that doubt once the office has answered. Gives those bytes, unless it has all their rows.
  uint64_t settle_doubt();
  // Call it for each file, before asking whether its live spans are delivered.
  void note_live_spans(const Manifest& manifest);
  // Whether the office has turned the span down, and might take it from its present sender.
  bool wants_newer_proof(const SpanId& span) const;
  // Empty until a replica has taken the span, or an attempt has failed since `since`.
  std::optional<Status> outcome_of(const SpanId& span, Duration since) const;

  // Of the cached spans that the office lacks.
  uint64_t waiting_bytes() const { return waiting_bytes_; }
  std::optional<Position> waiting_after() const;
  // The rate at which the last long backlog has crossed a WAN, or 0.
  uint64_t backlog_bytes_per_s() const { return backlog_bytes_per_s_; }
  uint64_t refused_spans() const { return refused_spans_; }
  const Status& last_refusal() const { return last_refusal_; }
  uint64_t unreadable_spans() const { return unreadable_spans_; }
  // Why the oldest waiting span has long failed to reach an office that answers.
  Status hindrance() const;
  std::optional<Alarm> stuck_alarm() const;

 private:
  struct Errand {
    enum class Step : uint8_t { resting, asking, putting };
    enum class Answer : uint8_t { none, later, has, refused, unreadable };

    Step step = Step::resting;
    Answer answer = Answer::none;
    Duration ask_at{};
    Duration answered_at{};  // when the answer last changed
    bool was_put = false;
    bool is_doubted = false;  // the office may have another history's span at its positions
    std::optional<Duration> failing_since;
    Status failure;
    Duration failed_at{};

    // Whether it is no longer on its way, for better or worse.
    bool is_settled() const { return answer >= Answer::has; }
  };
  struct Queue {
    std::set<SpanId> spans;
    std::set<SpanId> under_way;
    uint64_t bytes_under_way = 0;
  };

  std::optional<SpanOrigin> origin_of(const SpanId& span) const;
  Queue& queue_of(const SpanId& span) { return span.kind == SpanKind::live ? live_ : sealed_; }
  bool has_been_sent_all_rows(const SpanId& span, const Stock& stock) const;
  bool is_in_stock(const SpanId& span) const;
  bool backlog_lasts() const;
  bool backlog_ends_with_room() const;
  bool waits_for_backlog(Position last) const;
  bool has_room(const Queue& queue);
  void heed(const Stock& stock);
  void survey(const Stock& stock);
  void survey_live(const Stock& stock);
  void ask_if_due(const SpanId& span, Errand& errand, const Stock& stock);
  void ask();
  void put_more();
  void put(const SpanId& span);
  void was_put(const SpanId& span, const Result<Need>& need);
  void answered(const SpanId& span, const Result<Need>& need);

  Runtime& runtime_;
  std::string source_;
  Destination office_;
  Cache& cache_;
  Herald herald_;

  std::map<SpanId, Errand> errands_;  // for the spans that are not in stock
  // Sealed spans that the office should be merging by itself, and how long they wait for that.
  std::map<SpanId, Duration> merging_until_;
  // The last live spans that files have had, and whether the stock's word on each is doubted.
  std::map<SpanId, bool> seen_;
  std::deque<SpanId> seen_in_order_;
  std::set<SpanId> to_ask_;
  bool is_asking_ = false;
  Queue live_;
  Queue sealed_;
  std::deque<std::pair<Duration, uint64_t>>
      live_puts_;                           // when each has lately ended, and its bytes
  std::optional<Duration> backlog_since_;   // sealed spans have been under way without a pause
  uint64_t backlog_bytes_ = 0;              // that have been put since
  uint64_t live_bytes_beside_backlog_ = 0;  // that have come since
  uint64_t backlog_bytes_per_s_ = 0;
  Duration sealed_wait_until_ = Duration::min();  // for one that has failed to be asked about again
  Duration survey_at_ = Duration::min();
  Duration live_survey_at_ = Duration::min();
  std::optional<uint64_t> surveyed_epoch_;  // the current one, when each span was last looked at

  Range doubtful_;  // around those spans
  uint64_t doubtful_bytes_ = 0;

  bool has_ever_opened_ = false;
  bool was_open_ = false;
  uint64_t generation_ = 0;
  std::vector<PublicKey> keys_;
  Position reach_;  // of the last stock's first run, or the end if that went by hash

  uint64_t waiting_bytes_ = 0;
  uint64_t refused_spans_ = 0;
  uint64_t unreadable_spans_ = 0;
  Status last_refusal_;
};

}  // namespace weir::gateway
