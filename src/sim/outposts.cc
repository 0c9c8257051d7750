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

Outposts::Outpost::Outpost(Run& run, fake::Network& network, const std::string& name,
                           const std::vector<std::unique_ptr<OfficeNode>>& office)
    : machine(network, name),
      wan(run, machine, name, urls_of(office), [&office](size_t index, auto use) {
        OfficeNode& node = *office[index];
        if (!node.running()) return false;
        node.machine.post(
            [&node, use = std::move(use)]() mutable { use(node.process->door_server()); });
        return true;
      }) {
  wan.tamper = [this](std::string_view verb, std::string& body) {
    if (liar) liar->tamper(verb, body);
  };
}

Outposts::Outposts(Run& run, const std::vector<std::unique_ptr<OfficeNode>>& office)
    : run_(run), network_(run) {
  const size_t count = run.chance(0.3) ? 2 : 1;
  run.mark(count == 1 ? "one gateway" : "two gateways");
  for (size_t number = 1; number <= count; ++number) {
    Outpost& outpost = outposts_.emplace_back(run, network_, fmt::format("g{}", number), office);
    outpost.wan.round_trip = run.chance(0.5) ? 1ms : 40ms;
    start(outpost);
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
  const std::map<std::string, gateway::Line*> lines{{"main", &outpost.wan}};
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
  outpost.wan.is_cut = false;
  outpost.wan.bytes_per_s = 1e9;
}

void Outposts::strike() {
  Outpost& outpost = *std::next(outposts_.begin(), run_.below(outposts_.size()));
  fake::Disk& disk = outpost.machine.disk;
  if (run_.chance(0.4)) mend(outpost);
  const auto replace_disk = [&](const fake::Disk::Image& image) {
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
      {"gateway cut off", [&] { outpost.wan.is_cut = true; }},
      {"gateway on a slow WAN", [&] { outpost.wan.bytes_per_s = 10'000; }},
      {"gateway lying", [&] { outpost.liar.emplace(run_, outpost.wan); }}};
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
