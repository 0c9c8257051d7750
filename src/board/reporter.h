// This node's replicas' reports, and which of them the clerk has yet to be sent.
#pragma once

#include "board/messages.h"

namespace weir::board {

class Reporter {
 public:
  void set(const std::string& chain, Report report) {
    if (const auto held = reports_.find(chain); held != reports_.end() && held->second == report)
      return;
    reports_[chain] = std::move(report);
    changed_.insert(chain);
  }

  void withdraw(const std::string& chain) {
    changed_.erase(chain);
    sends_all_ |= reports_.erase(chain) > 0;
  }
  void send_all_again() { sends_all_ = true; }

  bool has_news() const { return sends_all_ || !changed_.empty(); }
  void add_news_to(Hello& hello) {
    hello.has_all_reports = std::exchange(sends_all_, false);
    if (hello.has_all_reports) {
      hello.reports.assign(reports_.begin(), reports_.end());
    } else {
      for (const std::string& chain : changed_) hello.reports.emplace_back(chain, reports_[chain]);
    }
    changed_.clear();
  }

 private:
  std::map<std::string, Report> reports_;
  std::set<std::string> changed_;
  bool sends_all_ = true;
};

}  // namespace weir::board
