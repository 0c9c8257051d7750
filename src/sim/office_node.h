// One real office node, and the two ways in which a diode's file reaches it.
#pragma once

#include "office/office.h"
#include "sim/boards.h"
#include "sim/listener.h"
#include "sim/site.h"

namespace weir::sim {

class OfficeNode final : public Server {
 public:
  static constexpr const char* kLanding = "/landing";

  OfficeNode(Run& run, fake::Network& network, const NodeName& name, office::OfficeOptions options,
             Boards& boards)
      : Server(network, name), options(std::move(options)), run_(run), boards_(boards) {}

  bool running() const override { return process != nullptr; }
  Status launch() override;
  // Marks what the process has done, and what it leaves on the disk.
  void discard() override;
  bool recovered() const override;
  std::string describe() const override;

  // `answered` learns whether another node should get the file. After a crash it does not run.
  void upload(const SharedBytes& bytes, Duration took, Callback<bool> answered);
  // Into the landing folder: at once, growing, or with its full size before its bytes.
  void land(const std::string& name, const SharedBytes& bytes, Task written);

  // The plant's files that the replicas and the node's own gateway keep for solving packets.
  std::vector<std::string> window_files();
  std::vector<Listener::FileName> kept_files(const std::string& source);
  // Rots or removes about this share of them.
  void spoil_kept_files(double share, bool rot);

  office::OfficeOptions options;
  std::unique_ptr<office::Office> process;

 private:
  std::vector<std::string> paths_in(const std::string& folder);
  std::vector<std::string> paths_of_chains(const std::string& top, const std::string& inner);
  void mark_metrics();

  Run& run_;
  Boards& boards_;
};

}  // namespace weir::sim
