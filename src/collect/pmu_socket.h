// The sockets by which PMUs are read. One thread uses each.
#pragma once

#include <initializer_list>
#include <memory>

#include "collect/phasor_reader.h"
#include "net/address.h"

namespace weir::c37118 {

class PmuSocket {
 public:
  static Result<std::unique_ptr<PmuSocket>> connect(const Address& device, bool is_tcp);
  // For datagrams. A multicast group is joined, and other collectors may join it too.
  static Result<std::unique_ptr<PmuSocket>> listen(const Address& local,
                                                   const std::string& interface);
  PmuSocket(const PmuSocket&) = delete;
  ~PmuSocket();

  // Null after `patience`. Null sockets are passed over.
  static PmuSocket* first_with_input(std::initializer_list<PmuSocket*> sockets, Duration patience);

  bool is_tcp() const { return is_tcp_; }
  const std::string& peer_host() const { return peer_host_; }
  // It does not wait, and so may give nothing. The bytes last until the next call.
  Result<std::string_view> receive(Sender& sender);
  Status send(std::string_view bytes) const;
  // The datagrams that the kernel has dropped since the last call.
  uint64_t take_overflows();

 private:
  PmuSocket(int descriptor, bool is_tcp) : descriptor_(descriptor), is_tcp_(is_tcp) {}
  template <class Attach>
  static Result<std::unique_ptr<PmuSocket>> open(const Address& address, bool is_tcp,
                                                 Attach attach);

  const int descriptor_;
  const bool is_tcp_;
  std::string peer_host_;
  std::string bytes_ = std::string(size_t{1} << 16, 0);
  uint64_t overflows_ = 0;
};

}  // namespace weir::c37118
