// What a source's keys may sign.
//
// A *retired* key signs no more files. It still proves the heads in a gateway's cache, and the
// spans up to the furthest position that any history of its plant had at the retirement. So a
// planned change of key strands nothing at a gateway. The directory lists it as the key, "@" and
// that position.
#pragma once

#include "gateway/door.h"
#include "office/cluster/directory.h"
#include "office/cluster/report.h"

namespace weir::office {

class SourceKeys {
 public:
  // `listed` is as in SourceRecord::keys.
  SourceKeys(std::string source, std::vector<std::string> listed);

  static std::string retired(const std::string& key, Position through);
  static bool is_retired(const std::string& listed);

  const std::vector<std::string>& listed() const { return listed_; }
  const std::vector<PublicKey>& current() const { return current_; }

  FileHead read_head(std::string_view head) const;
  // The retired keys that still prove spans up to there.
  std::vector<PublicKey> retired_after(Position position) const;
  bool is_current(KeyId id) const;
  // `forbidden` unless one of the keys stands behind the proof. It says nothing of any bytes.
  Status check(const SpanProof& proof, gateway::Checked checked) const;

 private:
  std::string source_;
  std::vector<std::string> listed_;
  std::vector<PublicKey> current_;
  std::vector<std::pair<PublicKey, Position>> retired_;
};

// A plant position that no history known to the record or the replica goes beyond. One from before
// a restore or a rebuild may have come much further than the present one.
Position furthest_position(const SourceRecord& record, const ReplicaReport& replica);

}  // namespace weir::office
