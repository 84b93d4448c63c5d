import re
import subprocess
from collections import Counter

import pytest

from tests.docs.pages import EVERY_PAGE, MANUAL, ROOT, anchors, find, links


def targets(page):
    for link in links(page):
        if "://" not in link:
            path, _, anchor = link.partition("#")
            target = ((ROOT / page).parent / path) if path else ROOT / page
            yield str(target.resolve().relative_to(ROOT.resolve())), anchor


def missing(target, anchor):
    return not (ROOT / target).exists() or (anchor and anchor not in anchors(target))


@pytest.mark.parametrize("page", EVERY_PAGE)
def test_its_links_lead_somewhere(page):
    assert [each for each in targets(page) if missing(*each)] == []


def test_every_page_and_picture_can_be_reached_from_the_readme():
    reached, waiting = set(), ["README.md"]
    while waiting:
        if (page := waiting.pop()) not in reached:
            reached.add(page)
            waiting += [target for target, _ in targets(page)] if page in MANUAL else []
    assert set(find("docs/**/*.*")) - reached == set()


def test_the_journal_s_index_has_each_file_once():
    listed = Counter(target for target, _ in targets("journal/README.md") if target.startswith("journal/"))
    assert listed == Counter(set(find("journal/*.md")) - {"journal/README.md"} | {"journal/bugs/README.md"})


def test_the_pages_that_code_and_alerts_name_exist():
    pattern = r"\b(docs|journal)/[a-z/-]+\.md(#[a-z-]+)?"
    folders = ["src", "benchmarks", "deploy", "examples", "journal", "scripts"]
    search = [
        "grep",
        "-rIohE",
        "--exclude=*.patch",
    ]  # A patch may add a page, or name one that has gone since.
    named = subprocess.check_output([*search, pattern, *folders], cwd=ROOT, text=True)
    assert [each for each in re.findall(r"(.+\.md)#?(.*)", named) if missing(*each)] == []
