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
    // Of all enrolled sources. An error while this node may have missed a change.
    std::function<Result<const Keyring*>()> keys;
    std::function<std::vector<KeyId>()> ended_keys;  // revoked or retired
  };

  DoorServer(Environment environment, std::string folder, Office office)
      : office_(std::move(office)), staging_(environment, std::move(folder)) {}

  // `gateway` is the name of the caller's token.
  void serve(const std::string& gateway, std::string_view verb, std::string body,
             Callback<std::string> reply);

 private:
  struct Call {
    std::string gateway;
    SharedBytes body;
    std::string_view bytes;  // that follow the record
    Callback<std::string> reply;
  };

  template <class Request>
  bool dispatch(std::string_view verb, Call& call);
  void answer(Look look, Call call);
  void answer(Hear hear, Call call);
  void answer(Ask ask, Call call);
  void answer(PutLive put, Call call);
  void answer(const Piece& piece, Call call);
  void answer(PutSealed put, Call call);
  void answer(const Fetch& fetch, Call call);

  Office office_;
  Staging staging_;
};

}  // namespace weir::gateway
