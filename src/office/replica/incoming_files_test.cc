#include "office/replica/incoming_files.h"

#include <gtest/gtest.h>

#include "fake/machine.h"

namespace weir::office {
namespace {

TEST(IncomingFiles, ADamagedSecondCopyOfAPieceChangesNothingInTheFileThatWasTaken) {
  fake::Scheduler scheduler(1);
  fake::Network network(scheduler);
  fake::Machine machine(network, "o1");
  const auto take = [&](const SpanQuestion&, const std::string& path, IncomingFiles::Done done) {
    EXPECT_EQ(machine.disk.link(path, "/data/taken"), ok());
    done(Holding::has);
  };
  IncomingFiles incoming(machine.environment(), "s01", "/data/incoming", take);
  size_t answers = 0;
  for (const std::string bytes : {"sound", "wrong"}) {
    SpanPiece piece;
    piece.of.span.size_bytes = bytes.size();
    piece.bytes = bytes;
    incoming.add(std::move(piece), [&](const Result<Holding>&) { ++answers; });
  }
  scheduler.run_for(1s);
  EXPECT_EQ(answers, 2);
  EXPECT_EQ(read_file(machine.disk, "/data/taken").value(), "sound");
}

}  // namespace
}  // namespace weir::office
