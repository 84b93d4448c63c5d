"""The manual's pages, their blocks and their links."""

import re
from dataclasses import dataclass
from functools import cache
from pathlib import Path

from markdown_it import MarkdownIt

ROOT = Path(__file__).parents[2]


def find(*patterns):
    return sorted(str(path.relative_to(ROOT)) for pattern in patterns for path in ROOT.glob(pattern))


MANUAL = find("README.md", "docs/**/*.md", "deploy/README.md")
EVERY_PAGE = MANUAL + find("CHANGELOG.md", "journal/*.md")
PAGES_NOT_RUN = {
    "deploy/README.md": "it needs Slurm, Kubernetes or root",
    "docs/performance.md": "it is a benchmark",
    "docs/reference/clients.md": "tests/clients runs it",
}


@dataclass(frozen=True)
class Block:
    place: str
    language: str
    code: str
    not_run: str | None
    shortened: str | None

    @property
    def commands(self):
        """A shell block's lines, without prompts and sample output."""
        if self.language == "console":
            return re.findall(r"^\$ (.*)", self.code, re.MULTILINE)
        return re.findall(r"^[^#\n].*", self.code.replace("\\\n", ""), re.MULTILINE)


@cache
def tokens(page):
    return MarkdownIt("commonmark").enable("table").parse((ROOT / page).read_text())


def inline(page, *kinds):
    return [child for token in tokens(page) for child in token.children or () if child.type in kinds]


def blocks(page):
    marks = {}
    for token in tokens(page):
        if token.type in ("fence", "code_block"):
            not_run = marks.get("not run", PAGES_NOT_RUN.get(page))
            yield Block(
                f"{page}:{token.map[0] + 1}", token.info, token.content, not_run, marks.get("shortened")
            )
        marks = dict(re.findall(r"<!-- (.+?): (.+) -->", token.content if token.type == "html_block" else ""))


def links(page):
    return [each.attrGet("href") or each.attrGet("src") for each in inline(page, "link_open", "image")]


def anchors(page):
    """As GitHub makes them."""
    found = tokens(page)
    headings = [found[index + 1].content for index, token in enumerate(found) if token.type == "heading_open"]
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}
