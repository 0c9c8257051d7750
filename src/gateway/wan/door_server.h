// An office node's end of the WAN: it turns a gateway's requests into calls of the node's Door.
// Nothing in a request is trusted. Lives on the loop.
#pragma once

#include "gateway/wan/messages.h"
#include "gateway/wan/staging.h"

namespace weir::gateway {

class DoorServer {
 public:
  struct Office {
    Door& door;
    transfer::Fetcher& fetcher;
    // Of all enrolled sources. An error while this node may have missed a change.
    std::function<Result<const Keyring*>()> keys;
    std::function<std::vector<KeyId>()> ended_keys;  // revoked or retired
  };

  DoorServer(Environment environment, std::string folder, Office office);

  // `gateway` is the name of the caller's token. `way_back` fetches from it.
  void serve(const std::string& gateway, transfer::Carrier& way_back, std::string_view verb,
             std::string_view body, Callback<std::string> reply);
  // What gateways may fetch. It knows each by the name of its token.
  const transfer::Lender& lender() const { return lender_; }

 private:
  struct Call {
    std::string gateway;
    transfer::Carrier& way_back;
    std::string_view body;  // until `serve` returns
    Callback<std::string> reply;
  };

  template <class Request>
  bool dispatch(std::string_view verb, Call& call);
  void answer(Look look, Call call);
  void answer(Hear hear, Call call);
  void answer(Ask ask, Call call);
  void answer(PutLive put, Call call);
  void answer(PutSealed put, Call call);
  void answer(const Fetch& fetch, Call call);

  Office office_;
  Staging staging_;
  transfer::Lender lender_;
};

}  // namespace weir::gateway
