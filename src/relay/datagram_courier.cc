#include "net/datagram_socket.h"
#include "relay/courier.h"

namespace weir {
namespace {

class DatagramCourier final : public Courier {
 public:
  explicit DatagramCourier(std::vector<std::unique_ptr<DatagramSender>> sockets)
      : sockets_(std::move(sockets)) {}

  void deliver(DiodeFile file, const DiodeFaults& /*faults*/) override {
    const SharedBytes bytes = file.bytes();
    const size_t room =
        std::min(DatagramSender::kBatchBytesMax, size_ * DatagramSender::kBatchDatagramsMax);
    if (bytes->size() != size_ || batch_.size() + size_ > room) flush();
    size_ = bytes->size();
    batch_ += *bytes;
  }

  void flush() override {
    if (batch_.empty()) return;
    for (const auto& socket : sockets_) socket->send(batch_, size_).IgnoreError();
    batch_.clear();
  }

 private:
  std::vector<std::unique_ptr<DatagramSender>> sockets_;
  std::string batch_;  // of datagrams of one size
  size_t size_ = 0;
};

}  // namespace

Result<std::unique_ptr<Courier>> make_datagram_courier(const std::vector<Address>& addresses) {
  std::vector<std::unique_ptr<DatagramSender>> sockets;
  for (const Address& address : addresses) {
    WEIR_ASSIGN(sockets.emplace_back(), DatagramSender::open(address));
  }
  return std::make_unique<DatagramCourier>(std::move(sockets));
}

}  // namespace weir
