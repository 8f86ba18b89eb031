"""Writes the index of each folder of the journal. With --check, says if one is out of date.

A page outside bugs/ begins with its topic and its summary, between two lines of three dashes.
"""

import re
import sys
from collections import defaultdict
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
JOURNAL = ROOT / "journal"
NOTICE = "<!-- `make journal` writes this page. -->"
TITLES = {"decisions": "Decisions", "superseded": "Superseded designs", "runs": "Runs and reviews"}
HEAD = re.compile(r'---\ntopic: (.+)\nsummary: "(.+)"\n---\n\n# (.+)\n')


def pages(folder: str) -> list[Path]:
    return sorted(page for page in (JOURNAL / folder).glob("*.md") if page.name != "README.md")


def by_topic(folder: str) -> list[str]:
    topics: defaultdict[str, list[str]] = defaultdict(list)
    for page in pages(folder):
        if not (head := HEAD.match(page.read_text())):
            sys.exit(
                f"{page} must begin as its neighbours do, with a topic, a summary and a title."
            )
        topic, summary, title = head.groups()
        topics[topic].append(f"- [{title}]({page.name}). {summary}")
    lines = [f"# {TITLES[folder]}"]
    for topic, entries in sorted(topics.items()):
        lines += ["", f"## {topic}", "", *sorted(entries)]
    return lines


def bugs() -> list[str]:
    known_issues = (ROOT / "docs/reference/known-issues.md").read_text()
    open_bugs = set(map(int, re.findall(r"(?m)^\| \[(\d+)]", known_issues)))
    lines = ["# Bugs", "", "A bug that is not marked as open has been fixed, or is no fault.", ""]
    for number, page in sorted((int(page.name.split("-")[0]), page) for page in pages("bugs")):
        title = page.read_text().partition("\n")[0].removeprefix("# ")
        lines.append(f"- [{title}]({page.name}){' **Open.**' if number in open_bugs else ''}")
    return lines


def main() -> None:
    indexes = {folder: by_topic(folder) for folder in TITLES} | {"bugs": bugs()}
    for folder, lines in indexes.items():
        index, text = JOURNAL / folder / "README.md", "\n".join([NOTICE, "", *lines, ""])
        if "--check" not in sys.argv:
            index.write_text(text)
        elif index.read_text() != text:
            sys.exit(f"{index} is out of date: run `make journal`.")


if __name__ == "__main__":
    main()
