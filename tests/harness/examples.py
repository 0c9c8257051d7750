"""The SQL examples of a page in docs/use/, run through `weir query`."""

import json
import re
from datetime import datetime
from typing import Any

from harness.node import Node
from harness.program import ROOT, weir

SECOND = 10**9


def ns(text: str) -> int:
    """Of a whole second in ISO 8601, with its offset."""
    return int(datetime.fromisoformat(text).timestamp()) * SECOND


class Examples:
    """Each is a block of SQL whose first line is a comment with its title."""

    def __init__(self, page: str, time_zone: str = "UTC"):
        text = (ROOT / "docs/use" / page).read_text()
        self.by_title = dict(re.findall(r"```sql\n-- (.*?)\n(.*?)```", text, re.DOTALL))
        assert len(self.by_title) == text.count("```sql"), "an example has no title of its own"
        self.time_zone = time_zone

    def rows(self, node: Node, title: str, *parameters: str) -> Any:
        options = [*node.target, "--time-zone", self.time_zone]
        options += [f"--param={parameter}" for parameter in parameters]
        printed = weir("query", self.by_title[title], "--format=json", *options).stdout
        return json.loads(printed)["rows"]

    def unused_in(self, *test_files: str) -> list[str]:
        tests = "".join((ROOT / name).read_text() for name in test_files)
        return [title for title in self.by_title if f'"{title}"' not in tests]
