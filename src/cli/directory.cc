// The commands that change the office's directory: its nodes and its sources.
#include "cli/command.h"
#include "cli/revocation.h"
#include "site/init.h"

namespace weir {
namespace {

// A key that is not in hex is the .pub file that the plant's `weir init` wrote, or its text.
Result<std::string> key_in_hex(const std::string& key, const std::string& source) {
  if (key.find_first_of(".=") == std::string::npos) return key;
  WEIR_ASSIGN(const auto published, read_source(key));
  if (published.first != source) return invalid("{} is the key of {}", key, published.first);
  return published.second.hex();
}

// Collects a command's arguments, and posts them to the office under their names.
class Request {
 public:
  explicit Request(Arguments& arguments) : arguments_(arguments) {}

  Request& text(const std::string& parameter, const std::string& name, const std::string& help) {
    texts_[parameter] = arguments_.required<std::string>(name, help);
    return *this;
  }
  Request& source() { return text("source", "source", "The substation, such as s01"); }
  Request& key() { return text("key", "key", "The plant's public key in hex, or its .pub file"); }
  Request& reason() { return text("reason", "--reason", "Why, for the audit trail"); }
  Request& new_node() {
    return text("node", "node", "The new node's node.name")
        .text("peer_url", "--peer-url", "Its peer port, such as https://HOST:8087")
        .text("http", "--http", "Its client port, such as https://HOST:8086");
  }
  Request& accept() {
    texts_["accept"] = arguments_.option<std::string>(
        "--accept", "The risks that a refusal has named, with commas between them");
    return *this;
  }
  Request& keep() {
    texts_["keep"] = arguments_.option<std::string>(
        "--keep",
        "The history to keep, as a refusal has named it; by default, the one heard first");
    return *this;
  }
  Request& order() {
    texts_["order"] = arguments_.option<std::string>(
        "--order", "At a fork, when the other history was written: after, beside or before");
    texts_["until"] = arguments_.option<std::string>(
        "--until", "With --order beside, when the old plant had stopped; by default, just now");
    texts_["follow"] = arguments_.option<std::string>(
        "--follow",
        "The history to go on with, as a refusal has named it; by default, the one heard last");
    return *this;
  }
  Request& only() {
    texts_["only"] = arguments_.option<std::string>(
        "--only", "The last positions of the runs to take, with commas between; by default, all");
    return *this;
  }
  Request& lands_on() {
    texts_["lands_on"] = arguments_.option<std::string>(
        "--lands-on", "The office node that its diode delivers to; by default, learned");
    return *this;
  }
  Request& force(const std::string& help) {
    force_ = arguments_.flag("--force", help);
    return *this;
  }

  Action post(const std::string& verb) {
    return [verb, texts = texts_, force = force_, target = arguments_.target()]() -> Status {
      if (const auto key = texts.find("key"); key != texts.end()) {
        WEIR_ASSIGN(*key->second, key_in_hex(*key->second, *texts.at("source")));
      }
      Target::Call call{"POST", "/admin/office/" + verb, {{"force", fmt::to_string(*force)}}};
      for (const auto& [name, value] : texts) call.parameters.emplace_back(name, *value);
      const auto send = [&]() -> Status {
        WEIR_ASSIGN(boost::json::object outcome, target->fetch_json(call));
        if (!outcome["done"].is_string()) return corrupt("{} is no office node", target->url);
        fmt::print("{}\n", std::string_view(outcome["done"].get_string()));
        return ok();
      };
      return verb == "revoke-key" || verb == "retire-key" ? revoke_and_name_absent(*target, send)
                                                          : send();
    };
  }

 private:
  Arguments& arguments_;
  std::map<std::string, std::shared_ptr<std::string>> texts_;
  std::shared_ptr<bool> force_ = std::make_shared<bool>(false);
};

const Command kAddNode("node add", "Add an office node, which then takes its share of the chains",
                       [](Arguments& arguments) {
                         return Request(arguments).new_node().post("add-node");
                       });

const Command kDrainNode(
    "node drain", "Move all chains off an office node", [](Arguments& arguments) {
      return Request(arguments).text("node", "node", "Its name").post("drain-node");
    });

const Command kReplaceNode(
    "node replace", "Put a new office node in the place of another, dead or alive",
    [](Arguments& arguments) {
      return Request(arguments)
          .text("old", "old", "The node that goes")
          .new_node()
          .force("Even where a second replica is down, so that reads may go backward")
          .post("replace-node");
    });

const Command kEnrol("source enrol", "Accept a substation's files at the office",
                     [](Arguments& arguments) {
                       return Request(arguments).source().key().lands_on().post("enrol");
                     });

const Command kAddKey("source add-key", "Accept one more signing key", [](Arguments& arguments) {
  return Request(arguments).source().key().post("add-key");
});

const Command kRevokeKey("source revoke-key", "Refuse what a key has signed, from now on",
                         [](Arguments& arguments) {
                           return Request(arguments).source().key().post("revoke-key");
                         });

const Command kRetireKey("source retire-key",
                         "Refuse a key's new files, but take the spans that gateways keep under it",
                         [](Arguments& arguments) {
                           return Request(arguments).source().key().post("retire-key");
                         });

const Command kNewLineage("source new-lineage",
                          "Go on with a forked chain's new history, or past a lost range",
                          [](Arguments& arguments) {
                            return Request(arguments).source().reason().order().accept().post(
                                "new-lineage");
                          });

const Command kDismissFork("source dismiss-fork", "Go on with a forked chain's old history",
                           [](Arguments& arguments) {
                             return Request(arguments).source().reason().keep().post(
                                 "dismiss-fork");
                           });

const Command kRetire("source retire", "Close a substation: keep its history, and end its alarms",
                      [](Arguments& arguments) {
                        return Request(arguments).source().reason().accept().post("retire");
                      });

const Command kAdmit("source admit", "Show the spans that a chain keeps and does not show",
                     [](Arguments& arguments) {
                       return Request(arguments).source().reason().only().accept().post("admit");
                     });

const Command kDiscard("source discard", "Delete the spans that a chain keeps and does not show",
                       [](Arguments& arguments) {
                         return Request(arguments).source().reason().accept().post("discard");
                       });

}  // namespace
}  // namespace weir
