"""Workers read the payloads of earlier releases."""

import fake_engine
import msgspec

from forkhunt.cluster import tasks
from forkhunt.cluster.worker.executor import JobRunner
from forkhunt.cluster.worker.jobs import Job


def test_worker_continues_with_a_report_that_has_earlier_evidence(tmp_path):
    evidence = {"builds_key": "k", "client": "alpha", "kind": "consensus", "hit_key": ""}
    cause = {"signature": "s", "summary": "", "clients": ["alpha"], "evidence": evidence}
    report = {
        "kind": "deviation",
        "key": "k",
        "client": "alpha",
        "message": "",
        "scenario": b"s",
        "cause": cause,
    }
    task = tasks.MinimizeTask(id="task", build_set="builds", report_id="report", report=(0, 0))
    builds = fake_engine.write_builds(tmp_path, fake_engine.Behavior())
    outcome = JobRunner(fake_engine.FACTORY).run_job(
        Job(task, "fake", builds, [msgspec.msgpack.encode(report)])
    )
    assert outcome.report.cause.evidence.kind == "consensus"
