"""Who can reach the dashboard's files and data."""

import http.client
from contextlib import closing
from urllib.parse import urlsplit

import pytest
from cluster_harness import TIMEOUT_S

from forkhunt.cluster.transport.errors import RequestError

pytestmark = pytest.mark.slow


def test_proxy_forwards_only_reads_with_the_token(start_proxy):
    url = urlsplit(start_proxy("admin"))
    for method, path, expected_status in [
        ("GET", url.path, 200),
        ("GET", f"{url.path}v1/campaigns", 200),
        ("GET", f"{url.path}v1/gate/unknown", 404),
        ("GET", "/", 200),
        ("GET", "/static/main.js", 200),
        ("GET", "/static/v1/campaigns", 403),
        ("GET", f"{url.path[:-2]}/local/finding-0/bundle", 403),
        ("GET", f"{url.path}local/finding-0/bundle", 404),
        ("GET", f"{url.path}local/finding-0/explanation", 404),
        ("GET", "/v1/campaigns", 403),
        ("GET", f"{url.path[:-2]}/v1/campaigns", 403),
        ("POST", f"{url.path}v1/campaigns/x/stop", 405),
    ]:
        with closing(http.client.HTTPConnection(url.netloc, timeout=TIMEOUT_S)) as connection:
            connection.request(method, path)
            response = connection.getresponse()
            assert response.status == expected_status, path
            if expected_status == 200:
                assert response.headers["Content-Security-Policy"].startswith("default-src 'none'")
                assert response.headers["Cache-Control"] == "no-store"


def test_page_needs_a_reader(cluster):
    assert cluster.send_request("coordinator-0", "reader", "GET", "/").startswith(b"<!doctype html>")
    with pytest.raises(RequestError, match="role worker"):
        cluster.send_request("coordinator-0", "worker", "GET", "/")
