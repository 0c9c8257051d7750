#include "consensus/messages.h"
#include "office/test_world.h"

namespace weir::office {
namespace {

// The first leader's proposal reaches the log only after its successor's.
TEST(DirectoryLog, AnOfficeThatTwoLeadersTriedToFoundTakesCommandsAfterARestart) {
  World world({.nodes = 3});
  std::optional<raft::Term> first_term;
  bool came_late = false;
  world.network.tap = [&](std::string_view channel, std::string& bytes) {
    if (!channel.starts_with("office-log")) return;
    ByteReader in(bytes);
    Stamp stamp;
    tagged::read_head(in, stamp);
    const raft::Message message = tagged::decode<raft::Message>(in.rest()).value();
    const auto* append = std::get_if<raft::Append>(&message.body);
    const bool founds =
        append && !append->entries.empty() && !append->entries.back().payload->empty();
    if (founds && !first_term) first_term = message.term;
    const bool is_forward = std::holds_alternative<raft::Forward>(message.body);
    const bool is_founded = world.any().directory().version > 0;
    came_late |= is_forward && is_founded;
    if (!is_founded && (is_forward || (append && message.term == first_term))) bytes.clear();
  };
  world.run_for(10s);
  ASSERT_TRUE(came_late);
  for (const NodeName& node : world.up()) world.restart(node);
  EXPECT_TRUE(world.eventually(
      [&] { return world.run("enrol", {{"source", "s02"}, {"key", World::key_of("s02")}}).ok(); }));
}

}  // namespace
}  // namespace weir::office
