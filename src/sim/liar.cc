#include "sim/liar.h"

#include "gateway/span_item.h"
#include "link/format/packet_hash.h"
#include "link/test_key.h"
#include "sim/wiretap.h"

namespace weir::sim {

using namespace gateway;

namespace {

constexpr double kLieShare = 0.3;
constexpr Duration kTimeout = 2s;

}  // namespace

template <class Request>
void Liar::tamper_with(std::string_view verb, std::string& body) {
  if (verb != Request::kVerb) return;
  std::string_view bytes = body;
  Request request = take_record<Request>(bytes).value();
  lie_in(request);
  body = tagged::encode_head(request).append(bytes);
}

void Liar::tamper(std::string_view verb, std::string& body) {
  if (std::exchange(is_sending_, true)) return;
  tamper_with<Look>(verb, body);
  tamper_with<Hear>(verb, body);
  tamper_with<Ask>(verb, body);
  tamper_with<PutLive>(verb, body);
  tamper_with<PutSealed>(verb, body);
  is_sending_ = false;
}

void Liar::forge(LiveSpan& span) {
  const SharedBytes sound = share(span.bytes);
  const SharedBytes wrong =
      span.proof.check_bytes(*sound).ok() ? with_a_wrong_value(sound) : nullptr;
  if (!wrong) return;
  run_.mark("span forged by a gateway");
  span.bytes = *wrong;
  const SpanDigest own{id_of(*Span::open(wrong).value()), packet_hash(*wrong)};
  SpanProof& proof = span.proof;
  const std::string source = Span::open(wrong).value()->header().source;
  const SigningKey stranger = test_key("stranger");
  const std::array proofs{
      proof, SpanProof{own.span, proof.origin, own.digest, proof.signatures},
      SpanProof::sign(source, own, proof.origin, {&stranger, 1}),
      SpanProof::by_packets(own.span, proof.origin, proof.signatures.at(0).first)};
  proof = run_.pick(proofs);
}

void Liar::lie_in(Look& look) {
  for (auto& [source, progress] : look.progress) {
    if (!run_.chance(kLieShare)) continue;
    progress = {.diode_silent_for = Duration(static_cast<int64_t>(run_.random())),
                .filling_after = Position{run_.below(1000)},
                .missing_bytes = run_.random(),
                .taken_bytes = run_.random(),
                .waiting_bytes = run_.random()};
  }
}

// Old heads come again as fresh ones, and with the spans of other files, perhaps of another
// history.
void Liar::lie_in(Hear& hear) {
  for (Arrival& arrival : hear.arrivals) {
    heard_.push_back(arrival);
    for (LiveSpan& span : arrival.spans) {
      if (run_.chance(kLieShare)) forge(span);
    }
  }
  if (heard_.empty() || !run_.chance(kLieShare)) return;
  Arrival& replay = hear.arrivals.emplace_back(run_.pick(heard_));
  replay.waited = false;
  replay.spans = run_.pick(heard_).spans;
}

void Liar::lie_in(Ask& ask) {
  for (SpanQuestion& question : ask.spans) {
    if (run_.chance(kLieShare)) question.span.last_hash = run_.random();
    if (run_.chance(kLieShare)) question.origin.epoch = run_.random();
  }
}

void Liar::lie_in(PutLive& put) {
  if (run_.chance(kLieShare)) forge(put.span);
}

void Liar::lie_in(PutSealed& put) {
  offers_[put.proof.span] = put;
  if (run_.chance(kLieShare * kLieShare)) put.proof.origin.epoch = run_.random();
}

// The true span is held back, so that the office still lacks it when the forged one comes.
void Liar::tamper(const transfer::Ask& ask, Result<std::string>& bytes) {
  const SpanId id = span_named(ask.item).value().second;
  if (bytes.ok() && bytes->size() == id.size_bytes && offers_.contains(id) &&
      run_.chance(kLieShare)) {
    PutSealed put = offers_.at(id);
    LiveSpan span{put.proof, *bytes};
    forge(span);
    *bytes = span.bytes;
    bytes->resize(id.size_bytes);
    if (span.proof.span != id) forged_[span.proof.span] = span.bytes;
    put.proof = span.proof;
    put.number = run_.random();
    is_sending_ = true;
    wan_.ask(run_.below(wan_.nodes().size()), put, kTimeout, [](const auto& /*outcome*/) {});
    is_sending_ = false;
  } else if (forged_.contains(id)) {
    bytes = forged_.at(id).substr(ask.extent.offset, ask.extent.bytes);
  }
}

}  // namespace weir::sim
