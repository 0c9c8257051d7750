// A diode file, as if its signature held, through to the spans that its packets make.

#include "fake/machine.h"
#include "fuzz/target.h"
#include "link/receive/reassembler.h"
#include "link/test_key.h"

namespace weir::fuzz {
namespace {

const SigningKey& key() {
  static const SigningKey derived = test_key("fuzz");
  return derived;
}

std::vector<std::string> files() {
  const std::string shard = "12345678";
  const SpanLabel whole{.range = {{1}, {2}}, .size_bytes = 8, .shard_bytes = 8};
  SpanLabel cut = whole;
  cut.kind = SpanKind::sealed;
  cut.size_bytes = 15;
  cut.data_shards = 2;
  const Manifest manifest{.lineage = 7,
                          .epochs = {{{1}, 7}},
                          .seals = {{}},
                          .health = {.nodes_down = {"b"}, .alarms = {{"c", "m", "a"}}},
                          .packets = {{{{whole}}, sha256(shard)},
                                      {{{cut, 0, 1}}, sha256(shard)},
                                      {{{cut, 0, 0}, {cut, 0, 3}}, sha256(shard)}}};
  return {write_head("s01", manifest, {&key(), 1}) + shard + shard + shard};
}

void reassemble(std::vector<Packet> packets) {
  fake::Scheduler scheduler(1);
  fake::Network network(scheduler);
  fake::Machine machine(network, "office");
  machine.disk.faults.capacity_bytes = 1 << 20;
  Reassembler reassembler(machine, machine.disk, {.folder = "/spool"},
                          [](const SpanLabel& label, const SharedBytes& bytes, Task done) {
                            WEIR_CHECK(bytes->size() == label.size_bytes);
                            done();
                          });
  for (Packet& packet : packets) reassembler.add(std::move(packet));
  scheduler.run_for(1s);
}

const Target kDiodeFile("diode_file", files, [](std::string_view file) {
  const FileHead verified = read_head(file, {{"s01", {key().public_key()}}});
  const FileHead head = read_head_unverified(file);
  WEIR_CHECK(verified.rejection || !head.rejection);
  if (head.rejection) return;

  const auto all = [](const PacketLabel&) { return true; };
  Unpacked unpacked = unpack(head, file, all);
  reassemble(std::move(unpacked.packets));
});

}  // namespace
}  // namespace weir::fuzz
