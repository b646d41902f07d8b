"""Writes journal/README.md from the title and the date of each entry."""

import re
from pathlib import Path

JOURNAL = Path(__file__).parents[1] / "journal"
INTRODUCTION = """\
# Journal

Each entry records one decision or one bug, with its numbers and the options that failed.
Entries describe the project as it was on their date.
[targets.md](targets.md) has the measured result of each target.
`python scripts/index_journal.py` writes this page.
"""
SECTIONS = {"decisions": "Decisions", "checks": "Independent checks", "bugs": "Bugs"}


def format_section(directory: str, title: str) -> str:
    rows = []
    for path in (JOURNAL / directory).glob("*.md"):
        text = path.read_text()
        date = re.search(r"^Date: (\S+)", text, re.MULTILINE)
        if date is None:
            raise SystemExit(f"{path} has no line `Date: YYYY-MM-DD`")
        note = re.search(r"^(Superseded|Partly superseded)\b", text, re.MULTILINE)
        link = f"[{text.partition(chr(10))[0].removeprefix('# ')}]({directory}/{path.name})"
        rows.append(f"| {date[1]} | {link}{f' ({note[1].lower()})' if note else ''} |\n")
    return f"\n## {title}\n\n| Date | Entry |\n|---|---|\n{''.join(sorted(rows))}"


if __name__ == "__main__":
    sections = (format_section(directory, title) for directory, title in SECTIONS.items())
    (JOURNAL / "README.md").write_text(INTRODUCTION + "".join(sections))
