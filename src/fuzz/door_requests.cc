// A gateway's requests to a running office node. An input is a byte that picks the verb, then the
// body. Whatever it says, the office may store only what the plant has signed.
//
// And what one office node hands over to another: a byte that picks the message, then its record.

#include "fake/machine.h"
#include "fuzz/target.h"
#include "link/format/galois.h"
#include "link/format/packet_hash.h"
#include "link/test_key.h"
#include "office/office.h"
#include "office/status/status_json.h"
#include "span/merge.h"
#include "span/test_spans.h"

namespace weir::fuzz {
namespace {

using namespace gateway;

constexpr std::array kVerbs = {Look::kVerb,    Hear::kVerb,      Ask::kVerb,
                               PutLive::kVerb, PutSealed::kVerb, Fetch::kVerb};

// A few live spans, and then the sealed one that they make.
const std::vector<SpanPtr>& spans() {
  static const std::vector<SpanPtr> made = [] {
    std::vector<SpanPtr> all = test_spans::make_chain(1, 2, 3, 8).spans;
    all.push_back(merge_spans(all, test_spans::sealing()).value());
    return all;
  }();
  return made;
}

const std::string& source() { return spans().front()->header().source; }

Manifest first_manifest() {
  const SpanHeader& whole = spans().back()->header();
  return {.lineage = whole.lineage, .session = 1, .counter = 1, .head = whole.last};
}

template <class Request>
std::string input_of(const Request& request, const std::string& bytes = "") {
  const auto verb = static_cast<char>(std::ranges::find(kVerbs, Request::kVerb) - kVerbs.begin());
  return verb + tagged::encode_head(request) + bytes;
}

std::vector<std::string> requests() {
  const std::array keys{test_key(source())};
  const Manifest manifest = first_manifest();
  const std::string head = write_head(source(), manifest, keys);
  const gateway::Progress progress{"g", 1s, 1s, Position{1},
                                   1,   1,  1,  {{"code", "message", "action"}}};
  std::vector<std::string> made{
      input_of(Look{.sources = {source()}, .progress = {{source(), progress}}})};
  for (const SpanPtr& span : spans()) {
    const std::string bytes = **span->bytes();
    const SpanProof proof =
        SpanProof::sign(source(), {id_of(*span), packet_hash(bytes)}, origin_of(manifest), keys);
    made.insert(made.end(), {input_of(Ask{source(), {{proof.span, proof.origin}}}),
                             input_of(Hear{{{source(), head, 1, false, {{proof, bytes}}}}}),
                             input_of(PutLive{source(), {proof, bytes}}),
                             input_of(PutSealed{source(), proof}, bytes),
                             input_of(Fetch{source(), proof.span, head})});
  }
  return made;
}

// The sealed span as a stream of two layers: its first shard plain, and mixes of the one column.
std::vector<std::string> handed() {
  const SpanPtr& span = spans().back();
  const auto width = static_cast<uint32_t>(std::bit_ceil(span->size_bytes()) / 2);
  const std::string bytes = **span->bytes() + std::string(width, '\0');
  const SpanDigest digest{id_of(*span), packet_hash(**span->bytes())};
  Manifest manifest = first_manifest();
  std::vector<Packet> packets;
  for (uint32_t seed = 0; seed < 3; ++seed) {
    Slice slice{.extent = {0, width}, .spans = {{digest.span}}};
    std::string sum = bytes.substr(0, width);
    if (seed > 0) {
      slice = {0, {0, span->size_bytes()}, {width, 0, width}, seed, slice.spans};
      add_products(std::array{bytes.data(), bytes.data() + width},
                   std::array{factor_of(seed, 0), factor_of(seed, 1)},
                   std::array{sum.assign(width, '\0').data()}, width);
    }
    manifest.packets.push_back({.hash = packet_hash(sum), .slice = slice});
    packets.push_back({manifest.packets.back(), share(sum)});
  }
  const std::array keys{test_key(source())};
  const std::string start = write_head(source(), manifest, keys, kDiodeFileVersion, {digest});
  const FileHead head = read_head_unverified(start);
  std::vector<std::string> made;
  for (const Packet& packet : packets) {
    made.push_back('\0' + tagged::encode(office::HandedFile{FileParts::of(head, start, {packet})}));
    made.push_back('\1' + tagged::encode(office::HandedWork{source(), {head.proofs, {packet}}}));
  }
  made.push_back('\1' + tagged::encode(office::HandedWork{source(), {head.proofs, packets}}));
  return made;
}

// Answers each request for a piece with what follows the record of the input.
struct WayBack final : transfer::Carrier {
  void carry(const std::string& /*holder*/, const transfer::PiecePtr& piece) override {
    const transfer::Extent extent = piece->ask().extent;
    piece->take_answer(bytes.substr(std::min(extent.offset, bytes.size()), extent.bytes), 1ms);
  }

  std::string bytes;
};

class LoneOffice {
 public:
  LoneOffice() {
    machine_.disk.faults.capacity_bytes = 1 << 24;  // it has no sparse files
    const office::SeedSource enrolled{source(), {test_key(source()).public_key().hex()}};
    office_ = office::Office::open(machine_.environment(),
                                   {.data_folder = "/data",
                                    .seed = office::seed_directory({{"a", "a", "a"}}, {enrolled})})
                  .value();
    scheduler_.run_for(2s);
  }

  void serve(std::string_view input) {
    ByteReader body(input.substr(1));
    body.sized();
    way_back_.bytes = body.rest();
    office_->door_server().serve("g", way_back_,
                                 kVerbs[static_cast<uint8_t>(input[0]) % kVerbs.size()],
                                 input.substr(1), [](const std::string&) {});
    settle();
    for (const SpanPtr& stored : office_->replica(source())->store().spans_after({})) {
      WEIR_CHECK(std::ranges::count(spans(), stored->header(), &Span::header) > 0);
    }
  }

  // A peer is believed, and the checksums that would find its damage are switched off here.
  template <class Message>
  void take_over(std::string_view record) {
    const Result<Message> message = tagged::decode<Message>(record);
    if (!message.ok()) return;
    // A diode's file makes it claim the chain.
    static const SharedBytes file =
        share(write_head(source(), first_manifest(), std::array{test_key(source())}));
    office_->take_file(file, [](const auto&) {});
    scheduler_.run_for(5ms);
    peer_calls_.call("a", *message, 1s, [](const auto&) {});
    settle();
  }

 private:
  void settle() {
    scheduler_.run_for(20ms);
    office::status_json(office_->overview(), {});
  }

  fake::Scheduler scheduler_{1};
  fake::Network network_{scheduler_};
  fake::Machine machine_{network_, "a"};
  fake::Machine peer_{network_, "b"};
  office::Calls peer_calls_{peer_.environment(), "office-files"};
  WayBack way_back_;
  std::unique_ptr<office::Office> office_;
};

// A span that is stored cannot be forged any more.
LoneOffice& next_office() {
  constexpr int kRequestsPerLife = 50;
  static std::optional<LoneOffice> office;
  static int served = 0;
  if (served++ % kRequestsPerLife == 0) office.emplace();
  return *office;
}

const Target kDoorRequest("door_request", requests, [](std::string_view input) {
  if (!input.empty()) next_office().serve(input);
});

const Target kHandedOver("handed_over", handed, [](std::string_view input) {
  if (input.empty()) return;
  input[0] % 2 == 0 ? next_office().take_over<office::HandedFile>(input.substr(1))
                    : next_office().take_over<office::HandedWork>(input.substr(1));
});

}  // namespace
}  // namespace weir::fuzz
