"""Prometheus metrics (docs/deployment.md). These values are read at each scrape."""

from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from typing import Any, NamedTuple

from aiohttp import web
from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4, PROCESS_COLLECTOR, Metric, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily

from forkhunt.cluster.config import READERS
from forkhunt.cluster.host import logs, processes
from forkhunt.cluster.transport.serving import METRICS_KEY, Call, Route


class _Collector(NamedTuple):
    """Implements the collector interface of prometheus-client."""

    metrics: list[Metric]

    def collect(self) -> list[Metric]:
        return self.metrics


def create_metric(
    name: str, description: str, samples: float | Mapping[Any, float], labels: Sequence[str] = ()
) -> Metric:
    """Return a counter if `name` ends in `_total`, else a gauge. `samples` is keyed by tuples of `labels`."""
    family_type = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
    family = family_type(f"forkhunt_{name}", description, labels=labels)
    for label_values, value in samples.items() if isinstance(samples, Mapping) else [((), samples)]:
        family.add_metric(label_values, value)
    return family


def create_metrics_route(collect_metrics: Callable[[], Awaitable[Iterable[Metric]]]) -> Route:
    """Return the route that serves the result of `collect_metrics`, and the metrics of every node."""

    async def get_metrics(call: Call) -> web.Response:
        message_counts = {(level,): count for level, count in logs.message_counts.items()}
        cpu_times = {(mode,): seconds for mode, seconds in processes.get_host_cpu_seconds().items()}
        metrics = [
            *await collect_metrics(),
            create_metric("log_messages_total", "Messages logged.", message_counts, ("level",)),
            create_metric("host_cpu_seconds_total", "Time of all the machine's cores.", cpu_times, ("mode",)),
            *call.request.app[METRICS_KEY].registry.collect(),
            *PROCESS_COLLECTOR.collect(),
        ]
        body = generate_latest(_Collector(metrics))
        return web.Response(body=body, headers={"Content-Type": CONTENT_TYPE_PLAIN_0_0_4})

    return Route("GET", "/metrics", READERS, get_metrics)
