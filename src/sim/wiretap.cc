#include "sim/wiretap.h"

#include "consensus/messages.h"
#include "link/format/diode_file.h"
#include "office/cluster/peer_copies.h"
#include "plant/log/entry.h"
#include "plant/replica/span_maker.h"
#include "span/reader.h"

namespace weir::sim {
namespace {

// The least rate that a node asks for becomes 4 kB a second, or about two spans.
constexpr double kRoomScale = 1e-3;

void tap_offers(Run& run, double wrong_share, std::string& message) {
  auto offers = tagged::decode<std::vector<SpanMaker::Offer>>(message).value();
  if (offers.size() > 1) run.mark("several spans in one offer");
  if (!run.chance(wrong_share)) return;
  SpanMaker::Offer& offer = run.pick(offers);
  if (SharedBytes wrong = with_a_wrong_value(offer.span)) {
    run.mark("wrong span offered");
    offer.span = std::move(wrong);
    message = tagged::encode(offers);
  }
}

void tap_log(Run& run, std::string_view message) {
  const raft::Message decoded = tagged::decode<raft::Message>(message).value();
  const auto* append = std::get_if<raft::Append>(&decoded.body);
  if (append == nullptr || append->entries.size() < 2) return;
  const auto& last = append->entries.back();
  const auto& before = append->entries.end()[-2];
  if (holds_samples(*before.payload) && holds_tick(*last.payload) &&
      before.head.point.log_time == last.head.point.log_time) {
    run.mark("tick closed with a write");
    if (last.head.point.position <= append->committed) run.mark("entries sent after their commit");
  }
}

void tap_report(Run& run, std::string& message) {
  auto sent = tagged::decode<office::ReportMessage>(message).value();
  if (!sent.report.room.now) return;
  run.mark("peers held back for a diode");
  *sent.report.room.now *= kRoomScale;
  message = tagged::encode(sent);
}

}  // namespace

SharedBytes with_a_wrong_value(const SharedBytes& bytes) {
  const SpanPtr span = Span::open(bytes).value();
  Rows rows = read_all_rows(span).value();
  const auto number = std::ranges::find(rows.type, ValueType::integer);
  if (number == rows.type.end()) return nullptr;
  rows.bits[number - rows.type.begin()] ^= 1;
  const SpanContents contents{span->header(), span->notes().value(),
                              span->inner_boundaries().value(), span->names().value()};
  return encode_span(contents, rows).value()->bytes().value();
}

fake::Network::Tap plant_wiretap(Run& run, double wrong_share) {
  return [&run, wrong_share](std::string_view channel, std::string& message) {
    if (channel == "live") tap_offers(run, wrong_share, message);
    if (channel == "log-data") tap_log(run, message);
  };
}

fake::Network::Tap office_wiretap(Run& run) {
  return [&run](std::string_view channel, std::string& message) {
    if (channel == "office-reports") tap_report(run, message);
  };
}

void inspect_file(Run& run, std::string_view file) {
  const Manifest manifest = read_head_unverified(file).manifest;
  if (manifest.log_time > run.now()) {
    run.require(violation("log time has come to {:.1f} s, and so is no measure of age",
                          to_seconds(manifest.log_time)));
  }
  for (const PacketLabel& packet : manifest.packets) {
    if (!packet.slice || packet.slice->is_mix()) continue;
    const SpanId& span = packet.slice->spans.front().span;
    const ByteRange bytes = packet.slice->in_its_span();
    const auto [sent, is_first] = run.shard_hashes().emplace(std::pair(span, bytes), packet.hash);
    if (sent->second != packet.hash) {
      run.require(violation("P7: the span that ends at {} has changed after byte {}",
                            span.range.last, bytes.from));
    }
    if (!is_first && span.range.after > Position{} && span.range.after <= manifest.sending_after)
      run.mark("plain repeat of the window's oldest span");
  }
}

}  // namespace weir::sim
