"""docs/http-api.md lists exactly the routes that the servers have."""

import re
from pathlib import Path

import pytest

from forkhunt.cluster.coordinator.http import server as coordinator_server
from forkhunt.cluster.storage import server as storage_server
from forkhunt.cluster.transport import serving

DOCUMENT = Path(__file__).parents[2] / "docs" / "http-api.md"


@pytest.fixture
def served_routes(monkeypatch, request) -> dict[str, set[tuple[str, str]]]:
    routes_by_program = {}
    for program, module in {"coordinator": coordinator_server, "storage": storage_server}.items():

        def record_routes(routes, *arguments, program=program):
            routes_by_program[program] = {(route.method, normalize_path(route.path)) for route in routes}
            return serving.serve_routes(routes, *arguments)

        monkeypatch.setattr(module, "serve_routes", record_routes)
    request.getfixturevalue("cluster")
    return routes_by_program


def normalize_path(path: str) -> str:
    return re.sub(r"(?<=/)(\{[^/]*\}|[A-Z]+)|(?<=/static/).*", "*", path)


def test_every_route_is_documented(served_routes):
    sections = DOCUMENT.read_text().split("\n## Storage nodes\n")
    for program, section in zip(("coordinator", "storage"), sections, strict=True):
        requests = re.findall(r"`(GET|PUT|POST) (/[^`?]*)", section)
        assert {(method, normalize_path(path)) for method, path in requests} == served_routes[program]
