// What a gateway can try that has fallen into the wrong hands. It has a token and all that the
// plant has ever sent, but no key of the plant's.
#pragma once

#include "gateway/wan/messages.h"
#include "sim/run.h"

namespace weir::sim {

class Liar {
 public:
  Liar(Run& run, gateway::Line& wan) : run_(run), wan_(wan) {}

  // Sees each request of the honest gateway, and may change it or send others.
  void tamper(std::string_view verb, std::string& body);
  // The same for each piece of a sealed span that a node asks for.
  void tamper(const transfer::Ask& ask, Result<std::string>& bytes);

 private:
  template <class Request>
  void tamper_with(std::string_view verb, std::string& body);
  void lie_in(gateway::Look& look);
  void lie_in(gateway::Hear& hear);
  void lie_in(gateway::Ask& ask);
  void lie_in(gateway::PutLive& put);
  void lie_in(gateway::PutSealed& put);
  // Makes it a sound span with another value, under the best proof that a liar can make.
  void forge(gateway::LiveSpan& span);

  Run& run_;
  gateway::Line& wan_;
  std::vector<gateway::Arrival> heard_;
  std::map<SpanId, gateway::PutSealed> offers_;
  std::map<SpanId, std::string> forged_;  // that it has offered itself
  bool is_sending_ = false;
};

}  // namespace weir::sim
