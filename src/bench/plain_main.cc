#include "bench/plain_main.h"

int main(int argc, char** argv) {
  const weir::Status status = weir::run_benchmark({argv + 1, argv + argc});
  if (!status.ok()) fmt::print(stderr, "{}\n", weir::message_of(status));
  return status.ok() ? 0 : 1;
}
