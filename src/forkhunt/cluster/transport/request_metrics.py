"""The latency and the traffic of the requests that a node serves, by route."""

from typing import Final

from aiohttp import web
from prometheus_client import CollectorRegistry, Counter, Histogram

# From a loopback read to a long poll or a large transfer.
LATENCY_BUCKETS_S: Final = (0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1, 2, 5, 10, 30)


class RequestMetrics:
    """`registry` has the metrics. A request counts once its whole reply is written."""

    def __init__(self) -> None:
        self.registry = registry = CollectorRegistry()
        labels = ["route"]
        self._latencies = Histogram(
            "forkhunt_request_seconds", "Time to serve.", labels, registry=registry, buckets=LATENCY_BUCKETS_S
        )
        self._sent = Counter("forkhunt_sent_bytes", "Bodies of replies.", labels, registry=registry)
        self._received = Counter("forkhunt_received_bytes", "Bodies of requests.", labels, registry=registry)

    def record_request(self, route: str, request: web.BaseRequest, reply_size: int, seconds: float) -> None:
        """Count one request of `route`, which is a method and the template of a path."""
        self._latencies.labels(route).observe(seconds)
        self._sent.labels(route).inc(reply_size)
        self._received.labels(route).inc(request.content.total_bytes)
