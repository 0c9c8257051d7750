// The small files and notes that a node reads back. An input's first byte picks the kind of file.

#include "base/test_golden.h"
#include "compat/link/test_old_partials.h"
#include "fake/machine.h"
#include "fuzz/target.h"
#include "link/format/cut_span.h"
#include "link/receive/window_solver.h"
#include "link/send/cursors.h"
#include "link/send/slicer.h"
#include "office/cluster/directory_file.h"
#include "office/cluster/state_file.h"
#include "office/replica/replica.h"
#include "span/test_spans.h"
#include "store/backup/files.h"
#include "store/common/retention_vote.h"
#include "store/disk/ledger.h"
#include "store/upkeep/retention_file.h"

namespace weir::fuzz {
namespace {

// ---- The sender's note ----

std::vector<std::string> notes() {
  return {golden("sender-note-1.bin"), golden("sender-note-2.bin"), golden("sender-note-3.bin"),
          golden("sender-note-4.bin")};
}

const Target kSenderNote("sender_note", notes, [](std::string_view bytes) {
  const Result<Cursors> cursors = Cursors::decode(bytes);
  if (!cursors.ok()) return;
  WEIR_CHECK(Cursors::decode(cursors->encode())->encode() == cursors->encode());
});

// ---- Framed records ----

struct Record {
  const char* golden;
  size_t version_bytes;
  void (*load)(FileSystem& fs);
};
constexpr size_t kMagicBytes = 8;

void load_retention(FileSystem& fs) {
  const Result<retention_file::Loaded> saved = retention_file::load(fs, "/data");
  if (!saved.ok()) return;
  const storage::RetentionVote vote({1h}, std::nullopt, {{{1h}, saved->record, true}}, 1);
  static_cast<void>(vote.next());
  static_cast<void>(vote.alarms("s", "a", 2h));
}

void load_directory(FileSystem& fs) {
  office::Access access =
      office::load_directory(fs, "/data/state", {}).value_or(office::Directory()).access;
  access.merge(office::Access(access));
}

template <class State>
void load_state(FileSystem& fs) {
  office::load_state<State>(fs, "/data/state").IgnoreError();
}

constexpr std::array<Record, 7> kRecords{{
    {"store-retention-1.bin", 2, load_retention},
    {"backup-extent-1.bin", 2,
     [](FileSystem& fs) { storage::read_extent(fs, "/data").IgnoreError(); }},
    {"backup-extent-2.bin", 2,
     [](FileSystem& fs) { storage::read_extent(fs, "/data").IgnoreError(); }},
    {"office-directory-1.bin", 4, load_directory},
    {"office-directory-2.bin", 4, load_directory},
    {"office-access-1.bin", 4, load_state<office::Access>},
    {"office-replica-1.bin", 4, load_state<office::ReplicaMemory>},
}};

std::vector<std::string> records() {
  std::vector<std::string> made;
  for (const Record& record : kRecords) {
    std::string bytes = golden(record.golden);
    const uint64_t sum = checksum({});
    std::memcpy(&bytes[kMagicBytes + record.version_bytes], &sum, sizeof sum);
    made.push_back(static_cast<char>(made.size()) + bytes);
  }
  return made;
}

const Target kRecord("stored_record", records, [](std::string_view input) {
  if (input.empty()) return;
  fake::Scheduler scheduler(1);
  fake::Disk disk(scheduler);
  const std::string bytes(input.substr(1));
  disk.restore({{"/data/retention", bytes}, {"/data/extent", bytes}, {"/data/state", bytes}});
  kRecords[static_cast<uint8_t>(input[0]) % kRecords.size()].load(disk);
});

// ---- The store's ledger and breaks, which end in their checksum ----

std::vector<std::string> ledgers() {
  std::vector<std::string> made;
  for (const char* name : {"store-ledger-1.bin", "store-ledger-2.bin", "store-breaks-1.bin"}) {
    std::string& bytes = made.emplace_back(golden(name));
    const uint64_t sum = checksum({});
    std::memcpy(&bytes[bytes.size() - sizeof sum], &sum, sizeof sum);
    WEIR_CHECK(storage::decode_ledger(bytes).ok() || storage::decode_breaks(bytes).ok());
  }
  return made;
}

const Target kLedger("store_ledger", ledgers, [](std::string_view bytes) {
  storage::decode_breaks(bytes).IgnoreError();
  const Result<storage::Ledger> ledger = storage::decode_ledger(bytes);
  if (!ledger.ok()) return;
  const std::string newest = storage::encode_ledger(*ledger);
  WEIR_CHECK(storage::encode_ledger(storage::decode_ledger(newest).value()) == newest);
});

// ---- Packets that wait on a disk: the folder's byte, a name, a line feed, and the contents ----

constexpr std::array<std::string_view, 5> kFolders = {
    "/spool/growing/", "/spool/mixes/", "/spool/stream", "/spool/partial/", "/shelf/"};

std::vector<SpanPtr> sealed_spans() {
  std::vector<SpanPtr> spans;
  for (const SpanPtr& live : test_spans::make_chain(1, 2, 3, 8).spans) {
    spans.push_back(merge_spans({&live, 1}, test_spans::sealing()).value());
  }
  return spans;
}

// Three spans: a mix of each column, and then all of them plain.
std::vector<Packet> make_packets() {
  constexpr uint32_t kShardBytes = 64;
  const auto stream = std::make_shared<Stream>(Stream{1});
  Slice mix{.stream = 1, .column = {uint64_t{2} * kShardBytes, 0, kShardBytes}};
  for (const SpanPtr& span : sealed_spans()) {
    stream->spans.push_back(std::make_shared<StreamSpan>(span, stream->extent().to));
    mix.spans.push_back(stream->spans.back()->placed());
  }
  mix.extent = stream->extent();
  std::vector<SliceOrder> orders;
  for (; mix.column.start < mix.column.layer_bytes; mix.column.start += kShardBytes) {
    orders.push_back({stream, mix, std::make_shared<MixStock>()});
  }
  for (uint64_t at = 0; at < mix.extent.to; at = orders.back().slice.extent.to) {
    orders.push_back(SliceOrder::plain(stream, at, kShardBytes));
  }
  return Slicer().cut(orders, 1).packets;
}

const std::vector<Packet>& packets() {
  static const std::vector<Packet> made = make_packets();
  return made;
}

fake::Disk::Image make_spool() {
  fake::Scheduler scheduler(1);
  fake::Network network(scheduler);
  fake::Machine machine(network, "a");
  FolderShelf shelf(machine.disk, "/shelf");
  WEIR_CHECK(shelf.recover().ok());
  WindowSolver solver(machine.disk, shelf, "/spool", 1 << 20);
  WEIR_CHECK(solver.recover().ok());
  // The first span is whole, the second is begun, and the mixes wait.
  for (const Packet& packet : packets()) {
    WEIR_CHECK(solver.add(packet.label, *packet.bytes).ok());
    const Slice& slice = *packet.label.slice;
    if (!slice.is_mix() && slice.spans[0].offset > 0) break;
  }
  while (solver.has_work()) solver.solve(UINT64_MAX);
  solver.tidy([](const SpanId&) { return true; }, {});
  test_old_partials::write(machine.disk, "/spool", *sealed_spans().back(), 64);
  return machine.disk.image();
}

const fake::Disk::Image& spool() {
  static const fake::Disk::Image made = make_spool();
  return made;
}

std::vector<std::string> spool_files() {
  std::vector<std::string> made;
  for (size_t kind = 0; kind < kFolders.size(); ++kind) {
    const size_t before = made.size();
    for (const auto& [path, bytes] : spool()) {
      if (!path.starts_with(kFolders[kind])) continue;
      made.push_back(fmt::format("{:c}{}\n{}", kind, path.substr(kFolders[kind].size()), bytes));
    }
    WEIR_CHECK(made.size() > before);
  }
  return made;
}

const Target kSpoolFile("spool_file", spool_files, [](std::string_view input) {
  const size_t name_end = input.find_first_of("/\n", 1);
  if (name_end == std::string_view::npos || name_end == 1) return;
  fake::Disk::Image image = spool();
  image[fmt::format("{}{}", kFolders[static_cast<uint8_t>(input[0]) % kFolders.size()],
                    input.substr(1, name_end - 1))] = input.substr(name_end + 1);
  fake::Scheduler scheduler(1);
  fake::Network network(scheduler);
  fake::Machine machine(network, "a");
  machine.disk.restore(image);
  machine.disk.faults.capacity_bytes = 1 << 22;  // it has no sparse files

  FolderShelf shelf(machine.disk, "/shelf");
  WEIR_CHECK(shelf.recover().ok());
  WindowSolver solver(machine.disk, shelf, "/spool", 1 << 20);
  WEIR_CHECK(solver.recover().ok());
  solver.solve(UINT64_MAX);
  for (const auto& [label, bytes, digests] : packets()) solver.add(label, *bytes).IgnoreError();
  solver.solve(UINT64_MAX);
  solver.tidy([](const SpanId&) { return false; }, {UINT64_MAX});
  WEIR_CHECK(solver.stats().unsolved_bytes == 0);
});

}  // namespace
}  // namespace weir::fuzz
