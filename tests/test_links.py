"""Every link of the manual leads somewhere. test_install.py checks the same in the packages."""

from harness import ROOT
from harness.links import broken_links


def test_every_link_leads_to_its_page_and_heading():
    assert broken_links(ROOT) == []


def test_a_missing_page_or_heading_is_found(tmp_path):
    (tmp_path / "docs").mkdir()
    (tmp_path / "docs/a.md").write_text("# `weir init`\n## Use\n## Use\n```\n# comment\n```\n")
    good = ["docs", "docs/a.md#weir-init", "docs/a.md#use-1", "https://example.org/x"]
    bad = ["docs/b.md", "docs/a.md#comment", "docs/a.md#use-2", "#use", ".."]
    (tmp_path / "README.md").write_text(" ".join(f"[text]({link})" for link in good + bad))
    assert broken_links(tmp_path) == [f"README.md: {link}" for link in bad]
