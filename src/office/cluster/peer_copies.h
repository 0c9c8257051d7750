// The other nodes' copies of the directory, as their reports describe them.
//
// A node whose copy is foreign or has parted (kinship.h) is a *rival*. So is one whose board was
// founded apart, as by a restore that did not hear of it. Rivals take no notice of each other: each
// counts the other as down, so whichever side is a quorum goes on as the office.
#pragma once

#include "consensus/stamp.h"
#include "office/cluster/kinship.h"
#include "office/cluster/report_parts.h"
#include "office/cluster/roster.h"

namespace weir::office {

struct CopyReport {
  Pedigree pedigree;
  uint64_t access_digest = 0;
  std::set<NodeName> rivals;
  // See kept_access.h.
  bool remembers_access = false;
  bool stands_aside = false;  // it has a keep list, or a file that it cannot read
  bool has_unread_file = false;
  int64_t wall_ns = 0;
  bool lacked_note = false;  // it started with data, and no access file
  uint64_t office = 0;       // as on its latest board
  bool is_recorded = false;  // as in DirectoryCopy
  uint64_t list_digest = 0;
  bool does_without_notes = false;  // as in DirectoryCopy
};

// A report as it is sent. A rival reads only what follows `report`.
struct ReportMessage {
  NodeReport report;
  CopyReport copy;
  NodeRecord sender;
  Echo echo;
  Stamp stamp;
  ReportPart replicas;  // of `report`
};

class PeerCopies {
 public:
  PeerCopies(const Runtime& runtime, NodeName self, const Directory& own)
      : runtime_(runtime), self_(std::move(self)), own_(own) {}

  void adopt(const Directory& own) { own_ = Ancestry(own); }
  void join(uint64_t office) { office_ = office; }
  const Pedigree& own() const { return own_.pedigree(); }
  void record(const NodeName& node, CopyReport copy);

  // Null if the node is silent.
  const CopyReport* of(const NodeName& node) const;
  // By its last report, however old. Empty if there has been none.
  std::optional<Kinship> kinship_with(const NodeName& node) const;
  // Whether its last report says that it is no rival, and that it takes part in the office.
  bool is_partner(const NodeName& node) const;
  // Those that are not silent.
  std::set<NodeName> rivals() const;
  // Whether any node but a rival has one, be it a node that this one has never known.
  bool hears_of_later_copy() const;
  // Whether any node but a rival has said that it has one, however long ago.
  bool has_heard_of_a_board() const;
  // Whether a rival only seems to have parted from this copy (kinship.h).
  bool has_false_rival() const;
  // One that is not silent, and cannot read its own copy.
  std::optional<NodeName> one_with_unread_file() const;

 private:
  struct Entry {
    CopyReport copy;
    Duration heard{};
  };

  const Runtime& runtime_;
  NodeName self_;
  Ancestry own_;
  uint64_t office_ = 0;
  std::map<NodeName, Entry> entries_;
};

// Lets in only what this node's partners send.
class PartnersTransport final : public Transport {
 public:
  PartnersTransport(Transport& all, const PeerCopies& peers) : all_(all), peers_(peers) {}

  const NodeName& self() const override { return all_.self(); }
  void send(const NodeName& to, std::string_view channel, std::string message) override {
    all_.send(to, channel, std::move(message));
  }
  void listen(std::string_view channel, Handler handler) override;
  void locate(const NodeName& peer, const std::string& url) override { all_.locate(peer, url); }

 private:
  Transport& all_;
  const PeerCopies& peers_;
};

}  // namespace weir::office
