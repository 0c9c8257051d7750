#!/usr/bin/python3
"""Copies files from src/ into a folder, changed as the next release might change them.

    next-release.py FOLDER FILE...

The edits follow the rules of docs/internals/formats/wire.md. The new field is always sent, since an
earlier release skips it. The new message is sent only once its level of formats is in force.
"""

import sys
from pathlib import Path

SOURCES = Path(__file__).resolve().parents[1] / "src"
# Each text goes before its anchor.
INSERTIONS = [
    ("base/formats.cc", ";\n\nstd::atomic<uint64_t>& in_force", " + 1"),
    ("consensus/messages.h", "struct Message {", "struct Greeting {};\n"),
    ("consensus/messages.h", ">\n      body;", ", Greeting"),
    ("consensus/messages.h", "};\n\nstruct Outgoing", 'std::string motto = "later";\n'),
    ("consensus/leadership.cc", "#include <functional>", '#include "base/formats.h"\n'),
    (
        "consensus/leadership.cc",
        "++follower.silent_ticks;",
        "if (format_levels().in_force == format_levels().known) send(name, Greeting{});\n",
    ),
    (
        "consensus/node.cc",
        "message->replaced_at.resize(",
        "if (std::holds_alternative<raft::Greeting>(message->body)) {\n"
        'log::info("a greeting of the {} release", message->motto);\n}\n',
    ),
    ("board/messages.h", "using Message =", 'struct Greeting { std::string motto = "later"; };\n'),
    ("board/messages.h", ">;\n\nstruct Envelope", ", Greeting"),
    ("board/messages.h", "};\n\n// From every node to the clerk", "uint64_t mood = 1;\n"),
    ("board/core.h", "  BoardPtr find(", "void take(const NodeName&, const Greeting&) {}\n"),
    ("board/desk.cc", "namespace weir::board {", '#include "base/formats.h"\n'),
    (
        "board/desk.cc",
        "turn.send(heard_in_full,",
        "if (format_levels().in_force == format_levels().known)\n"
        "turn.send(heard_in_full, Greeting{});\n",
    ),
    (
        "board/node.cc",
        "core_->hear(from,",
        "if (const auto* greeting = std::get_if<Greeting>(&envelope->message))\n"
        'log::info("a greeting of the {} release", greeting->motto);\n',
    ),
]


def main(folder: str, *names: str) -> None:
    texts = {name: (SOURCES / name).read_text() for name in names}
    for name, anchor, text in INSERTIONS:
        if texts[name].count(anchor) != 1:
            sys.exit(f"{__file__}: src/{name} must have {anchor!r} just once")
        texts[name] = texts[name].replace(anchor, text + anchor)
    for name, text in texts.items():
        copy = Path(folder, name)
        copy.parent.mkdir(parents=True, exist_ok=True)
        copy.write_text(text)


if __name__ == "__main__":
    main(*sys.argv[1:])
