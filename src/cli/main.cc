#include <csignal>

#include "cli/command.h"

int main(int argc, char** argv) {
  // A peer that hangs up is an error value, not a signal.
  std::signal(SIGPIPE, SIG_IGN);
  return weir::run_command(argc, argv);
}
