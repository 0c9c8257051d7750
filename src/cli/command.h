// A subcommand of `weir` declares itself in a file of its own in this folder:
//
//     const Command kPlan("plan", "Turn a budget into a sending plan", [](Arguments& arguments) {
//       auto rate = arguments.option<double>("--rate", "Samples a second", 150000);
//       return [=] { return print_plan(*rate); };
//     });
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/settings.h"
#include "cli/target.h"

namespace CLI {
class App;
}

namespace weir {

// Runs after the arguments are parsed. An error is printed, and the exit code is 1.
using Action = std::function<Status()>;

// Each method declares an argument, and returns where its value will be once the Action runs. A
// name without dashes is positional.
class Arguments {
 public:
  explicit Arguments(CLI::App& app) : app_(app) {}

  // T is std::string, std::vector<std::string>, uint64_t, int64_t or double.
  template <class T>
  std::shared_ptr<T> option(const std::string& name, const std::string& help, T fallback = {});
  template <class T>
  std::shared_ptr<T> required(const std::string& name, const std::string& help);
  // For one that picks all if it is left out. It cannot be empty, as from a variable that is unset.
  std::shared_ptr<std::string> filter(const std::string& name, const std::string& help);
  std::shared_ptr<bool> flag(const std::string& name, const std::string& help);

  // --config FILE and --set KEY=VALUE.
  std::function<Result<Settings>()> settings();
  // The same for a command that acts as a node: the file is the installed one unless another is
  // named, and root becomes its owner.
  std::function<Result<Settings>()> node_settings();
  // --url, --token and --ca, or WEIR_URL, WEIR_TOKEN and WEIR_CA.
  std::shared_ptr<Target> target(bool is_required = true);

 private:
  CLI::App& app_;
};

class Command {
 public:
  using Declare = std::function<Action(Arguments&)>;

  // `name` may be two words, such as "token add". An empty `help` hides the command.
  Command(const char* name, const char* help, Declare declare);
};

// Parses the command line, runs the command that it names, and returns the exit code.
int run_command(int argc, char** argv);

}  // namespace weir
