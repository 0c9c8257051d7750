#include "sim/outposts.h"

namespace weir::sim {
namespace {

std::vector<std::string> urls_of(const std::vector<std::unique_ptr<OfficeNode>>& office) {
  std::vector<std::string> urls;
  urls.reserve(office.size());
  for (const auto& node : office) urls.push_back(node->options.seed.nodes.at(node->name()).http);
  return urls;
}

}  // namespace

Outposts::Outposts(Run& run, const std::vector<std::unique_ptr<OfficeNode>>& office)
    : run_(run), office_(office), network_(run) {
  const size_t count = run.chance(0.3) ? 2 : 1;
  run.mark(count == 1 ? "one gateway" : "two gateways");
  for (size_t number = 1; number <= count; ++number) {
    start(outposts_.emplace_back(network_, fmt::format("g{}", number)));
  }
}

Outposts::~Outposts() {
  for (Outpost& outpost : outposts_) crash(outpost, false);
}

void Outposts::deliver(const SharedBytes& file) {
  for (Outpost& outpost : outposts_) {
    if (outpost.process)
      outpost.machine.post([&outpost, file] { outpost.process->take({.file = file}); });
  }
}

void Outposts::start(Outpost& outpost) {
  if (outpost.process || !outpost.machine.disk.make_folder(options_.data_folder).ok()) return;
  run_.note("{}: starts", outpost.machine.self());
  const auto reach = [this](size_t index, auto use) {
    OfficeNode& node = *office_[index];
    if (!node.running()) return false;
    node.machine.post(
        [&node, use = std::move(use)]() mutable { use(node.process->door_server()); });
    return true;
  };
  gateway::TestLine& wan = outpost.wans.emplace_back(run_, outpost.machine, outpost.machine.self(),
                                                     urls_of(office_), reach);
  wan.round_trip = run_.chance(0.5) ? 1ms : 40ms;
  wan.tamper = [&outpost](std::string_view verb, std::string& body) {
    if (outpost.liar) outpost.liar->tamper(verb, body);
  };
  wan.tamper_with_piece = [&outpost](const transfer::Ask& ask, Result<std::string>& bytes) {
    if (outpost.liar) outpost.liar->tamper(ask, bytes);
  };
  const std::map<std::string, gateway::Line*> lines{{"main", &wan}};
  outpost.process.emplace(outpost.machine.environment(), options_, lines);
}

// A dead process tidies nothing up, so its destructors must not reach the disk.
void Outposts::crash(Outpost& outpost, bool power_cut) {
  outpost.machine.disk.freeze();
  outpost.machine.kill();
  outpost.process.reset();
  outpost.liar.reset();
  outpost.machine.kill();
  outpost.machine.disk.thaw();
  if (power_cut) outpost.machine.disk.lose_power();
}

void Outposts::mend(Outpost& outpost) {
  outpost.machine.disk.faults = {};
  outpost.wans.back().is_cut = false;
  outpost.wans.back().bytes_per_s = 1e9;
}

void Outposts::strike() {
  Outpost& outpost = *std::next(outposts_.begin(), run_.below(outposts_.size()));
  fake::Disk& disk = outpost.machine.disk;
  if (run_.chance(0.4)) mend(outpost);
  const auto replace_disk = [&](const fake::Disk::Image& image) {
    lost_a_disk_ = true;
    crash(outpost, true);
    disk.restore(image);
  };
  const auto rot = [&] {
    rotten_ = true;
    for (const auto& [path, bytes] : disk.image()) {
      if (!bytes.empty() && run_.chance(0.2)) disk.flip_bit(path, run_.below(bytes.size() * 8));
    }
  };
  const std::vector<std::pair<const char*, std::function<void()>>> faults{
      {"gateway killed", [&] { crash(outpost, run_.chance(0.5)); }},
      {"gateway emptied", [&] { replace_disk({}); }},
      {"gateway reverted", [&] { replace_disk(outpost.snapshot); }},
      {"gateway full", [&] { disk.faults.capacity_bytes = disk.used_bytes() + run_.below(2000); }},
      {"gateway rotten", rot},
      {"gateway cut off", [&] { outpost.wans.back().is_cut = true; }},
      {"gateway on a slow WAN", [&] { outpost.wans.back().bytes_per_s = 10'000; }},
      {"gateway lying", [&] { outpost.liar.emplace(run_, outpost.wans.back()); }}};
  const auto& [name, inflict] = run_.pick(faults);
  run_.note("{}: {}", outpost.machine.self(), name);
  run_.mark(name);
  inflict();
}

void Outposts::tend() {
  for (Outpost& outpost : outposts_) {
    if (run_.chance(0.05)) outpost.snapshot = outpost.machine.disk.image();
    if (run_.chance(0.3)) start(outpost);
  }
}

void Outposts::heal() {
  for (Outpost& outpost : outposts_) {
    mend(outpost);
    if (outpost.liar) crash(outpost, false);
    start(outpost);
  }
}

std::string Outposts::describe() const {
  std::string text;
  for (const Outpost& outpost : outposts_) {
    text += fmt::format("\n  {}: {}", outpost.machine.self(), outpost.process ? "runs" : "down");
    if (!outpost.process) continue;
    for (const auto& [source, chain] : outpost.process->status().chains) {
      for (const auto& [office, delivery] : chain.offices) {
        text += fmt::format("; {} at {}, {} bytes unsolved, {} waiting {}", source, chain.newest,
                            chain.solving_bytes, delivery.waiting_bytes, delivery.refusal);
      }
    }
    for (const auto& [subject, alarm] : outpost.process->alarms()) text += "; " + alarm.message;
  }
  return text;
}

}  // namespace weir::sim
