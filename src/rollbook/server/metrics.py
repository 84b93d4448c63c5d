"""One worker's Prometheus metrics. Scrape every worker."""

from collections.abc import Iterator

from aiohttp import web
from prometheus_client import CONTENT_TYPE_LATEST, CollectorRegistry, ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from rollbook.core.call import Event
from rollbook.core.gate import Phase
from rollbook.protocol.worker import Worker


class _WorkerCollector(Collector):
    def __init__(self, worker: Worker) -> None:
        self._worker = worker

    def collect(self) -> Iterator[Metric]:
        session, view = self._worker.session, self._worker.process.view
        yield GaugeMetricFamily("rollbook_enrolled", "Whether this worker is in the roster.", bool(session))
        yield GaugeMetricFamily("rollbook_control_up", "Whether the control store answers.", not view.problem)
        yield GaugeMetricFamily("rollbook_timeline", "The run's timeline.", view.run.timeline)
        if not session:
            return
        gate = session.gate
        yield GaugeMetricFamily("rollbook_epoch", "This worker's epoch.", gate.epoch)
        yield GaugeMetricFamily("rollbook_gate_closed", "Whether this worker is in a pause.", gate.closed)
        open_calls = GaugeMetricFamily("rollbook_open_calls", "Calls in each phase.", labels=["phase"])
        census = gate.census()
        for phase in Phase:
            open_calls.add_metric([phase.value], census[phase])
        yield open_calls
        ended = CounterMetricFamily(
            "rollbook_calls", "Requests by what became of the reply.", labels=["outcome"]
        )
        for event in Event:
            if event.ends_claim:
                ended.add_metric([event.value], gate.outcomes[event])
        yield ended
        unresolved = CounterMetricFamily(
            "rollbook_unresolved_links", "Ended calls with no verified parent.", labels=["reason", "detail"]
        )
        for labels, count in session.unresolved.items():
            unresolved.add_metric(labels, count)
        yield unresolved


def response(worker: Worker) -> web.Response:
    registry = CollectorRegistry()
    registry.register(_WorkerCollector(worker))
    ProcessCollector(registry=registry)
    return web.Response(body=generate_latest(registry), headers={"Content-Type": CONTENT_TYPE_LATEST})
