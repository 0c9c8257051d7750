// The clerk's count of the replicas' reports, by which points advance.
//
// A point advances once two placed replicas, one of them whole, have it by a history that leads
// through the present point. So all that has been shown is on two disks, some replica can scan it,
// and only a ruling leaves that history. A report may be late: it was true when it was made.
#pragma once

#include <map>
#include <set>

#include "board/report.h"

namespace weir::board {

class Tally {
 public:
  void record(const NodeName& node, const std::string& chain, Report report);
  // The node is down or has restarted, or else has only those chains now.
  void forget(const NodeName& node, const std::set<std::string>& but = {});
  // The chain has changed on the board, so its reports may count otherwise.
  void reconsider(const std::string& chain) { changed_.insert(chain); }

  bool has_news() const { return !changed_.empty(); }
  // Brings the chains with news up to date. False if that changes none.
  bool advance(Chains& chains);

  // How many of the chain's replicas, other than `but`, are whole and have its point. A move may
  // drop `but` once that is all that it is to have. None counts for a chain that is inherited.
  size_t whole_copies(const Chain& chain, const NodeName& but = {}) const;

 private:
  struct Heard {
    Report report;
    Point first_tip;  // of this process and ruling
  };
  using Reports = std::vector<const Heard*>;

  Reports reports_on(const Chain& chain, const NodeName& but = {}) const;
  static Chain judge(Chain chain, const Reports& reports);
  static bool is_inherited_by(const Point& point, const Heard& heard, const Reports& reports);
  static std::vector<Position> next_questions(const Chain& chain, const Reports& reports);

  absl::flat_hash_map<std::string, std::map<NodeName, Heard>> heard_;
  std::set<std::string> changed_;
};

}  // namespace weir::board
