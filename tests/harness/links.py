"""The links between the project's Markdown pages."""

import re
from collections import Counter
from pathlib import Path


def prose(page: Path) -> str:
    return re.sub(r"^```.*?^```", "", page.read_text(), flags=re.DOTALL | re.MULTILINE)


def anchors(page: Path) -> set[str]:
    """One for each heading, spelled as GitHub does. A repeated heading gets a number."""
    headings = re.findall(r"^#+ (.*)", prose(page), re.MULTILINE)
    names = Counter(re.sub(r"[^\w\- ]", "", text.lower()).replace(" ", "-") for text in headings)
    return {*names, *(f"{name}-{n}" for name, count in names.items() for n in range(1, count))}


def broken_links(root: Path) -> list[str]:
    """The relative links of the manual and journal in `root` that lead to nothing inside it."""
    root = root.resolve()
    pages = [*root.glob("*.md"), *root.glob("docs/**/*.md"), *root.glob("journal/**/*.md")]
    assert root / "README.md" in pages
    broken = []
    for page in sorted(pages):
        for link in re.findall(r"\]\((?!\w+:)([^)\s]+)\)", prose(page)):
            path, _, anchor = link.partition("#")
            target = (page.parent / path).resolve() if path else page
            exists = target.is_relative_to(root) and target.exists()
            if not exists or (anchor and anchor not in anchors(target)):
                broken.append(f"{page.relative_to(root)}: {link}")
    return broken
