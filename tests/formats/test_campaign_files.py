import hashlib
from pathlib import Path

import pytest

from forkhunt.files.build_settings import read_settings
from forkhunt.files.loading import MAX_CAMPAIGN_SIZE, load_campaign
from forkhunt.model.campaign import format_duration, parse_duration
from forkhunt.model.errors import InputError

MODULE = b"\0asm\1\0\0\0"
CAMPAIGN = """\
version = 1
protocol = "nerova"
duration = "72h"

[builds.go]
path = "builds/Go.wasm"

[builds.rust]
path = "builds/Go.wasm"
runtime = "wasm"

[search]
strategy = "twins"
upgrades = [["go", "rust"]]

[gate]
blocking_reports = ["stall"]
"""


@pytest.fixture
def campaign_path(tmp_path: Path) -> Path:
    (tmp_path / "builds").mkdir()
    (tmp_path / "builds/Go.wasm").write_bytes(MODULE)
    path = tmp_path / "campaign.toml"
    path.write_text(CAMPAIGN)
    return path


def test_builds_are_relative_to_the_file_and_have_digests(campaign_path):
    campaign, builds = load_campaign(campaign_path)
    assert campaign.duration_s == 72 * 3600
    assert campaign.gate.blocking_reports == ("stall",)
    assert builds["go"] == (
        hashlib.sha256(MODULE).hexdigest(),
        "wasm",
        campaign_path.parent / "builds/Go.wasm",
    )


@pytest.mark.parametrize(
    "text",
    [
        CAMPAIGN.replace("\n", "\r\n"),
        "\ufeff" + CAMPAIGN,
        "\n\n" + CAMPAIGN.replace("\n", "  \n\n"),
        CAMPAIGN.upper().replace("BUILDS/GO.WASM", "builds/Go.wasm"),
        CAMPAIGN.replace("72h", "4320m"),
        CAMPAIGN.replace("72h", "2 days 24 hours"),
    ],
    ids=["crlf", "bom", "blank-lines", "upper-case", "minutes", "words"],
)
def test_equivalent_spellings_give_an_equal_campaign(campaign_path, text):
    expected = load_campaign(campaign_path)
    campaign_path.write_bytes(text.encode())
    assert load_campaign(campaign_path) == expected


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("version = 1", "version = 2\nfuture = 1", ":1: version: version 2 is not supported"),
        ("version = 1", "", "missing key `version`"),
        ('"nerova"', '"paxos"', ":2: protocol: unknown protocol 'paxos'"),
        ('"72h"', '"72"', ":3: duration: invalid duration '72'"),
        ('"72h"', '"72h"\nscenarios = 5', ":4: scenarios: set either duration or scenarios"),
        ('"72h"', '"72h"\nDuration = "1h"', "occurs twice"),
        ('"72h"', '"72h', "line 3"),
        ('= "72h"', '=\u00a0"72h"', r"line 3.*'duration =\\xa0.*U\+00A0 \(no-break space\)"),
        ("runtime =", "runtme =", ":10: builds.rust.runtme: unknown key"),
        ('"wasm"\n', '"native"\n', ":9: builds.rust.path: .* is not a native build"),
        ("builds.rust", "builds.GO", "the client name occurs twice"),
        ("builds.rust", 'builds."../x"', "a client name has"),
        ("builds/Go", "missing", ":6: builds.go.path: .* does not exist"),
        ('strategy = "twins"', "node_counts = [16]", "search.node_count_weights: expected 1 non-negative"),
        ('strategy = "twins"', "node_counts = [65]", ":13: search.node_counts: expected counts from 4 to 64"),
        ('"rust"]]', '"zig"]]', r":14: search.upgrades\[0\]: client 'zig' is not in builds"),
        ('"stall"', '"slow"', r":17: gate.blocking_reports\[0\]: .*'slow'"),
        ("[gate]", "[gate]\nmin_compared_heights = 0", ":17: gate.min_compared_heights: .* >= 1"),
        ("[gate]", "x = " + "[" * 40 + "]" * 40, "nested deeper than the limit"),
        ("[gate]", "x = " + "[" * 100_000, "nested deeper than the limit"),
        ("[gate]", "x" + ".x" * 400_000 + " = 1", "nested deeper than the limit"),
        ("[gate]", "#" * MAX_CAMPAIGN_SIZE, "larger than the limit"),
    ],
    ids=lambda value: value[:30],
)
def test_error_names_the_line_and_the_cause(campaign_path, old, new, message):
    campaign_path.write_text(CAMPAIGN.replace(old, new))
    with pytest.raises(InputError, match=message):
        load_campaign(campaign_path)


def test_other_encoding_is_named(campaign_path):
    campaign_path.write_text(CAMPAIGN, encoding="utf-16")
    with pytest.raises(InputError, match="save the file as UTF-8"):
        load_campaign(campaign_path)


def test_eight_builds_are_supported(campaign_path):
    extra = "".join(f'[builds.client-{index}]\npath = "builds/Go.wasm"\n' for index in range(6))
    campaign_path.write_text(CAMPAIGN + extra)
    assert len(load_campaign(campaign_path)[1]) == 8


@pytest.mark.parametrize(
    ("text", "seconds", "canonical"),
    [("90s", 90, "90s"), ("1h30m", 5400, "90m"), (" 1.5 H ", 5400, "90m"), ("0.25s", 0.25, "0.25s")],
)
def test_duration_has_a_canonical_spelling(text, seconds, canonical):
    assert parse_duration(text) == seconds
    assert format_duration(seconds) == canonical


@pytest.mark.parametrize("text", ["", "h", "5", "-1h", "500ms", "1,5h", "0s", "366d", "1 month"])
def test_invalid_duration_is_rejected(text):
    with pytest.raises(InputError):
        parse_duration(text)


def declare_go(campaign_path: Path, lines: str) -> Path:
    campaign_path.write_text(CAMPAIGN.replace("[builds.go]\n", f"[builds.go]\n{lines}\n"))
    return campaign_path


def test_client_and_release_are_part_of_a_build(campaign_path):
    plain = load_campaign(campaign_path)[1]["go"]
    declared = load_campaign(declare_go(campaign_path, 'Client = "Geth"\nrelease = 12'))[1]["go"]
    assert (read_settings(declared).client, read_settings(declared).release) == ("geth", "12")
    assert declared.digest != plain.digest


@pytest.mark.parametrize(
    ("lines", "expected"),
    [
        ("release = 1.10", "builds.go.release: expected an integer, or numbers with dots in quotes"),
        ('release = "v1"', "builds.go.release: expected an integer"),
        ('client = "a b"', "builds.go.client: a client name has"),
        (
            'client = "geth"\nrelease_of = "rust"',
            "builds.go.client: expected 'rust', the client of its release_of",
        ),
    ],
)
def test_invalid_declaration_names_its_key(campaign_path, lines, expected):
    with pytest.raises(InputError, match=expected):
        load_campaign(declare_go(campaign_path, lines))


def test_build_in_place_of_a_campaign_file_is_named(tmp_path):
    (path := tmp_path / "go.wasm").write_bytes(b"\0asm\1\0\0\0\n\xff")
    with pytest.raises(InputError, match=r"is a build .* --build NAME=FILE"):
        load_campaign(path)
