// Messages to running plant and office nodes, in the name of a peer that has just died. An input is
// a byte that picks the channel, then the message.

#include "consensus/messages.h"
#include "fake/machine.h"
#include "fuzz/target.h"
#include "link/test_key.h"
#include "office/office.h"
#include "plant/plant.h"

namespace weir::fuzz {
namespace {

constexpr std::array kChannels = {
    "log",          "log-data",           "plant",          "spans",           "span-data",
    "office",       "office-pieces",      "office-tidings", "office-reports",  "office-directory",
    "office-board", "office-questions",   "office-files",   "span-chunks",     "live",
    "office-live",  "office-pieces-asks", "span-pieces",    "span-pieces-asks"};

// The same input with the fields set that only a hard-pressed office sends.
std::string under_strain(const std::string& input) {
  if (std::string_view(kChannels[input[0]]) != "office-reports") return input;
  auto message = tagged::decode<office::ReportMessage>(input.substr(1)).value();
  message.report.room = {.now = 4e6, .was_short = true};
  return input[0] + tagged::encode(message);
}

// Another node's stamp would shut the receiver's gate, and little would be read after that.
std::string unstamped(std::string_view channel, const std::string& bytes) {
  if (channel == "office" || channel == "office-board") {
    ByteReader in(bytes);
    Stamp stamp;
    tagged::read_head(in, stamp);
    return tagged::encode_head(Stamp{}).append(in.rest());
  }
  if (!channel.starts_with("log")) return bytes;
  auto message = tagged::decode<raft::Message>(bytes).value();
  message.stamp = {};
  return tagged::encode(message);
}

class Clusters {
 public:
  Clusters() {
    const std::vector<Peer> peers{{"a", "a", "a"}, {"b", "b", "b"}, {"c", "c", "c"}};
    const SigningKey key = test_key("s");
    for (const Peer& peer : peers) {
      fake::Machine& plant = plant_machines_.emplace_back(plant_network_, peer.name);
      plants_.push_back(
          Plant::open(
              plant.environment(),
              {.replica = {.source = "s", .folder = "/data", .log = {.voters = {"a", "b", "c"}}},
               .sender = {.budget = {.catch_up = 2s, .files_per_hour = 18'000},
                          .keys = {key},
                          .outbox = folder_outbox(diode_, "/out", "/staging")}})
              .value());
      plants_.back()->start();
      fake::Machine& office = office_machines_.emplace_back(office_network_, peer.name);
      office.disk.faults.capacity_bytes = 1 << 24;  // it has no sparse files
      offices_.push_back(office::Office::open(office.environment(),
                                              {.data_folder = "/data",
                                               .seed = office::seed_directory(
                                                   peers, {{"s", {key.public_key().hex()}}})})
                             .value());
    }
    work_for(2s);
    for (fake::Machine* impostor : impostors()) impostor->kill();
  }

  // What the others say to the dead peer.
  std::vector<std::string> overhear() {
    std::set<std::string> heard;
    for (fake::Machine* impostor : impostors()) {
      for (size_t i = 0; i < kChannels.size(); ++i) {
        impostor->listen(kChannels[i], [&heard, i](const NodeName&, const std::string& message) {
          heard.insert(static_cast<char>(i) + unstamped(kChannels[i], message));
        });
      }
    }
    work_for(2s);
    // And what they answer to the same.
    for (const std::string& message : std::set(heard)) inject(message);
    for (const std::string& message : std::set(heard)) heard.insert(under_strain(message));
    return {heard.begin(), heard.end()};
  }

  void inject(std::string_view input) {
    const char* channel = kChannels[static_cast<uint8_t>(input[0]) % kChannels.size()];
    for (fake::Machine* impostor : impostors()) {
      for (const char* to : {"a", "b"}) impostor->send(to, channel, std::string(input.substr(1)));
    }
    scheduler_.run_for(5ms);
  }

  // Writes at the plant, and carries its files to the office.
  void work_for(Duration length) {
    for (const Duration end = scheduler_.now() + length; scheduler_.now() < end;) {
      Plant& plant = *plants_.front();
      plant.write(encode_entry(plant.parse("m v=1", {}).value().batch), [](const Status&) {});
      scheduler_.run_for(200ms);
      for (const auto& [path, bytes] : diode_.image()) {
        if (!path.starts_with("/out/")) continue;
        offices_.front()->take_file(share(bytes), [](const auto&) {});
        WEIR_CHECK(diode_.remove(path).ok());
      }
    }
  }

 private:
  std::array<fake::Machine*, 2> impostors() {
    return {&plant_machines_.back(), &office_machines_.back()};
  }

  fake::Scheduler scheduler_{1};
  fake::Network plant_network_{scheduler_};
  fake::Network office_network_{scheduler_};
  fake::Disk diode_{scheduler_};
  std::deque<fake::Machine> plant_machines_;
  std::deque<fake::Machine> office_machines_;
  std::vector<std::unique_ptr<Plant>> plants_;
  std::vector<std::unique_ptr<office::Office>> offices_;
};

const Target kPeerMessage(
    "peer_message", [] { return Clusters().overhear(); },
    [](std::string_view input) {
      // Starting takes far longer than a message, so the clusters serve for many.
      constexpr int kMessagesPerLife = 200;
      constexpr int kMessagesPerWrite = 20;
      static std::optional<Clusters> clusters;
      static int messages = 0;
      if (input.empty()) return;
      if (messages++ % kMessagesPerLife == 0) clusters.emplace();
      clusters->inject(input);
      // What a message has changed may matter only once files and writes come.
      if (messages % kMessagesPerWrite == 0) clusters->work_for(200ms);
    });

}  // namespace
}  // namespace weir::fuzz
