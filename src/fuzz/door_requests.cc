// A gateway's requests to a running office node. An input is a byte that picks the verb, then the
// body. Whatever it says, the office may store only what the plant has signed.

#include "fake/machine.h"
#include "fuzz/target.h"
#include "link/format/packet_hash.h"
#include "link/test_key.h"
#include "office/office.h"
#include "office/status/status_json.h"
#include "span/merge.h"
#include "span/test_spans.h"

namespace weir::fuzz {
namespace {

using namespace gateway;

constexpr std::array kVerbs = {Look::kVerb,  Hear::kVerb,      Ask::kVerb,   PutLive::kVerb,
                               Piece::kVerb, PutSealed::kVerb, Fetch::kVerb, PassFile::kVerb};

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

template <class Request>
std::string input_of(const Request& request, const std::string& bytes = "") {
  const auto verb = static_cast<char>(std::ranges::find(kVerbs, Request::kVerb) - kVerbs.begin());
  return verb + tagged::encode_head(request) + bytes;
}

std::vector<std::string> requests() {
  const std::array keys{test_key(source())};
  const SpanHeader& whole = spans().back()->header();
  const Manifest manifest{.lineage = whole.lineage, .session = 1, .counter = 1, .head = whole.last};
  const std::string head = write_head(source(), manifest, keys);
  const gateway::Progress progress{"g", 1s, 1s, Position{1},
                                   1,   1,  1,  {{"code", "message", "action"}}};
  std::vector<std::string> made{
      input_of(Look{.sources = {source()}, .progress = {{source(), progress}}}),
      input_of(PassFile{{head.size(), {{0, share(std::string(head))}}}})};
  for (const SpanPtr& span : spans()) {
    const std::string bytes = **span->bytes();
    const SpanProof proof =
        SpanProof::sign(source(), {id_of(*span), packet_hash(bytes)}, origin_of(manifest), keys);
    made.insert(
        made.end(),
        {input_of(Ask{source(), {{proof.span, proof.origin}}}),
         input_of(Hear{{{source(), head, 1, false, {{proof, bytes}}}}}),
         input_of(PutLive{source(), {proof, bytes}}), input_of(Piece{source(), proof.span}, bytes),
         input_of(PutSealed{source(), proof}), input_of(Fetch{source(), proof.span})});
  }
  return made;
}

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
    office_->door_server().serve("g", kVerbs[static_cast<uint8_t>(input[0]) % kVerbs.size()],
                                 std::string(input.substr(1)), [](const std::string&) {});
    scheduler_.run_for(20ms);
    for (const SpanPtr& stored : office_->replica(source())->store().spans_after({})) {
      WEIR_CHECK(std::ranges::count(spans(), stored->header(), &Span::header) > 0);
    }
    office::status_json(office_->overview(), {});
  }

 private:
  fake::Scheduler scheduler_{1};
  fake::Network network_{scheduler_};
  fake::Machine machine_{network_, "a"};
  std::unique_ptr<office::Office> office_;
};

const Target kDoorRequest("door_request", requests, [](std::string_view input) {
  // A sealed span takes several requests, and one that is stored cannot be forged any more.
  constexpr int kRequestsPerLife = 50;
  static std::optional<LoneOffice> office;
  static int served = 0;
  if (input.empty()) return;
  if (served++ % kRequestsPerLife == 0) office.emplace();
  office->serve(input);
});

}  // namespace
}  // namespace weir::fuzz
