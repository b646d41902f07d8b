"""The links and the commands of the documentation refer to things that exist."""

import re
import shlex
from functools import cache
from pathlib import Path

import pytest
import typer
from markdown_it import MarkdownIt

from forkhunt.cli import main

ROOT = Path(__file__).parents[1]
MANUAL = sorted({*ROOT.glob("*.md"), *ROOT.glob("docs/*.md")} - {ROOT / "CHANGELOG.md"})
# The journal describes the project as it was, so only its links to other entries must stay valid.
JOURNAL = sorted(ROOT.glob("journal/**/*.md"))


@cache
def parse_page(path):
    return MarkdownIt("commonmark").enable("table").parse(path.read_text())


def list_inline_tokens(path):
    return [child for token in parse_page(path) for child in token.children or ()]


def list_anchors(path):
    tokens = parse_page(path)
    titles = (tokens[index + 1].content for index, token in enumerate(tokens) if token.type == "heading_open")
    return {re.sub(r"[^\w\- ]", "", title.lower()).replace(" ", "-") for title in titles}


def find_broken_links(path):
    for token in list_inline_tokens(path):
        link = token.attrs.get("href") or token.attrs.get("src")
        if link and "://" not in link:
            name, _, anchor = link.partition("#")
            target = (path.parent / name).resolve() if name else path
            is_checked = path not in JOURNAL or target.is_relative_to(ROOT / "journal")
            if is_checked and not (target.exists() and (not anchor or anchor in list_anchors(target))):
                yield link


def list_command_lines(path):
    """Return the arguments of each forkhunt command in a code span or a shell block."""
    spans = [token.content for token in list_inline_tokens(path) if token.type == "code_inline"]
    blocks = [token.content for token in parse_page(path) if token.info in ("sh", "console")]
    pattern = r"(?:^|^\$ |\$\(|&& )forkhunt ([a-z][^\n#|;&)]*)"
    text = "\n".join([*spans, *blocks]).replace("\\\n", " ")
    # Quoted values can hold another program's options.
    return [shlex.split(line) for line in re.findall(pattern, re.sub(r"'.*?'|\".*?\"", "_", text), re.M)]


def find_unknown_words(arguments):
    command = typer.main.get_command(main._create_app(arguments[0]))
    words = list(arguments)
    while words and hasattr(command, "commands") and not words[0].startswith("-"):
        if (name := words.pop(0)) not in command.commands:
            return [name]
        command = command.commands[name]
    options = {name for item in command.params for name in (*item.opts, *item.secondary_opts)} | {"--help"}
    used = (match[0] for word in words if (match := re.match(r"--[\w-]+", word.lstrip("["))))
    return [name for name in used if name not in options]


def get_page_id(path):
    return str(path.relative_to(ROOT))


@pytest.mark.parametrize("path", [*MANUAL, ROOT / "CHANGELOG.md"], ids=get_page_id)
def test_links_of_the_manual_resolve(path):
    assert list(find_broken_links(path)) == []


def test_links_within_the_journal_resolve():
    assert [(get_page_id(path), link) for path in JOURNAL for link in find_broken_links(path)] == []


@pytest.mark.parametrize("path", MANUAL, ids=get_page_id)
def test_commands_and_options_exist(path):
    unknown = {shlex.join(line): find_unknown_words(line) for line in list_command_lines(path)}
    assert {line: words for line, words in unknown.items() if words} == {}


def test_readme_links_to_every_page():
    links = {
        token.attrs.get("href", "").partition("#")[0] for token in list_inline_tokens(ROOT / "README.md")
    }
    assert {get_page_id(path) for path in ROOT.glob("docs/*.md")} - links == set()


def test_wrong_links_and_commands_are_found(tmp_path):
    page = tmp_path / "page.md"
    page.write_text(
        "# A `title`\n\n[a](#a-title) [b](#other) [c](missing.md) `forkhunt findings erase`\n\n"
        "```sh\nid=$(forkhunt campaign start a.toml \\\n  --wrong)  # --comment\n```\n"
    )
    assert list(find_broken_links(page)) == ["#other", "missing.md"]
    assert list(map(find_unknown_words, list_command_lines(page))) == [["erase"], ["--wrong"]]
