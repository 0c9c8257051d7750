#include "query/remote/group_pin.h"

#include <ranges>
#include <set>

namespace weir {
namespace {

constexpr int kRounds = 2;
constexpr size_t kFewSources = 16;  // a worker pins so many side by side

// Sorts sources by the node to ask for them. Each is tried at two replicas, and at a third if
// many are left: to pin those one by one would flood an office that is slow already.
class NodeGroups {
 public:
  NodeGroups(ReplicaLinks& links, std::span<const SourceLocation* const> locations)
      : links_(links), locations_(locations), tried_(locations.size()) {}

  // Turns to the next replica of each source that is not done. False if there is none.
  bool regroup(absl::FunctionRef<bool(size_t)> is_done);
  const std::map<std::string, std::vector<size_t>>& by_url() const { return by_url_; }
  Duration patience() const;
  std::optional<size_t> tried(size_t source) const { return tried_[source].last; }

 private:
  struct Tried {
    std::optional<size_t> last;
    std::optional<size_t> before;
  };

  ReplicaLinks& links_;
  std::span<const SourceLocation* const> locations_;
  std::vector<Tried> tried_;
  int rounds_ = 0;
  std::map<std::string, std::vector<size_t>> by_url_;
};

struct Asked {
  std::shared_ptr<const ReplicaLinks::Tether> tether;
  Result<ReplicaLinks::Call> call;
};

Status ask(ReplicaLinks& links, const std::string& url, std::span<const size_t> members,
           const PinsRequest& wanted, Duration patience, Asked& asked) {
  WEIR_ASSIGN(asked.tether, links.tether_to(url, patience));
  PinsRequest request{.common = wanted.common};
  request.common.tether = asked.tether->id;
  for (const size_t member : members) request.sources.push_back(wanted.sources[member]);
  asked.call = links.call(url, std::move(request), patience);
  return ok();
}

Status take_answer(Asked& asked, std::span<const size_t> members, std::vector<GroupPin>& pins) {
  WEIR_ASSIGN(PinsReply reply, ReplicaLinks::reply_to<PinsReply>(std::move(asked.call)));
  for (PinsReply::Pin& pinned : reply.pins) {
    if (pinned.source >= members.size()) return corrupt("a pin of an unknown source");
    GroupPin& pin = pins[members[pinned.source]];
    pin.pinned = std::move(pinned);
    pin.tether = asked.tether;
  }
  return ok();
}

bool NodeGroups::regroup(absl::FunctionRef<bool(size_t)> is_done) {
  by_url_.clear();
  std::vector<size_t> left;
  for (size_t index = 0; index < locations_.size(); ++index) {
    if (!is_done(index)) left.push_back(index);
  }
  const bool are_many = left.size() > kFewSources;
  if (++rounds_ > kRounds + (are_many ? 1 : 0)) return false;
  const std::set<std::string> suspects = links_.suspects();
  for (const size_t index : left) {
    const std::vector<ReplicaAddress>& replicas = locations_[index]->replicas;
    Tried& tried = tried_[index];
    const auto handicap = [&](size_t replica) {
      return std::tuple(replicas[replica].fitness == Fitness::down,
                        suspects.contains(replicas[replica].url), replica == tried.last,
                        replica == tried.before);
    };
    if (replicas.empty()) continue;
    const size_t best =
        std::ranges::min(std::views::iota(size_t{0}, replicas.size()), {}, handicap);
    const auto [is_down, is_suspect, was_last, was_before] = handicap(best);
    if (is_down || (is_suspect ? !are_many : was_last)) continue;
    tried = {best, tried.last};
    by_url_[replicas[best].url].push_back(index);
  }
  return !by_url_.empty();
}

Duration NodeGroups::patience() const {
  return rounds_ > kRounds ? ReplicaLinks::kSecondPatience : links_.first_patience();
}

}  // namespace

std::vector<GroupPin> pin_in_groups(ReplicaLinks& links,
                                    std::span<const SourceLocation* const> locations,
                                    const PinsRequest& wanted) {
  std::vector<GroupPin> pins(locations.size());
  NodeGroups groups(links, locations);
  while (groups.regroup([&](size_t index) { return pins[index].pinned.has_value(); })) {
    std::map<std::string_view, Asked> asked;
    for (const auto& [url, members] : groups.by_url()) {
      ask(links, url, members, wanted, groups.patience(), asked[url])
          .IgnoreError();  // it then has no call
    }
    for (const auto& [url, members] : groups.by_url()) {
      if (!take_answer(asked[url], members, pins).ok()) links.drop_tether(url);
    }
  }
  for (size_t index = 0; index < pins.size(); ++index) pins[index].replica = groups.tried(index);
  return pins;
}

}  // namespace weir
