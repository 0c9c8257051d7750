// What the outboxes on FTP and SFTP servers share. A file is uploaded under a hidden name and then
// renamed, so that the diode never sees a part of it. But some servers do not rename, refuse hidden
// names, or take an upload away as it ends. Files go to those under their own names, which at worst
// lets the diode send one that is cut short.
#pragma once

#include <chrono>
#include <optional>

#include "link/outbox/outbox.h"

namespace weir {

class ServerOutbox : public Outbox {
 public:
  Status prepare() final;
  Status put(const std::string& name, const std::vector<SharedBytes>& pieces) final;

 protected:
  explicit ServerOutbox(const std::string& node)
      : staged_("." + node + ".part"), probe_(node + ".probe") {}

  const std::string& staged() const { return staged_; }
  // Uploads a file as `first_name`, and renames it if `name` is another. Here and in `remove`, a
  // server that says no gives `forbidden` or `not_found`.
  virtual Status upload(const std::string& first_name, const std::string& name,
                        const std::vector<SharedBytes>& pieces) = 0;

 private:
  using Clock = std::chrono::steady_clock;

  Status upload_directly(const std::string& name, const std::vector<SharedBytes>& pieces);

  const std::string staged_;
  const std::string probe_;
  std::optional<Clock::time_point> refused_at_;  // the hidden way, while the direct one works
};

}  // namespace weir
