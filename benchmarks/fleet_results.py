"""What simulated tasks find and cost, as measured on the bundled clients with patches/frequent.patch."""

import hashlib
import random
from collections import Counter
from collections.abc import Sequence
from functools import lru_cache

import msgspec

from forkhunt.cluster import api, tasks
from forkhunt.cluster.batches import create_hit_batches, hash_hit_class, select_scenarios
from forkhunt.model import work
from forkhunt.model.behavior import Behavior
from forkhunt.model.finding import Cause, Reproduction
from forkhunt.model.fixes import FixResult
from forkhunt.model.triggers import Trigger

# Rates are for one core.
EVENTS_PER_SECOND = 1_000_000
SCENARIOS_PER_SECOND = 10
HITS_PER_SECOND = 5
# With a corpus of about 20 MB. Here the rate does not fall as the corpus grows.
CORPUS_ENTRIES_PER_SECOND = 3
RECHECK_SECONDS = 11.0
ANALYSIS_SECONDS = 5.0
CONFIRMATION_SECONDS = 3.0
AUDIT_SECONDS = 0.035
# With shadows, and in each role of a rebuilt client.
RERUN_SECONDS_PER_HIT = 0.15
HIT_SIZE = 20_000
CORPUS_ENTRY_SIZE = 7_600
COMPRESSION_RATIO = 10
MAX_HIT_CLASS = 200
CLIENT_NAMES = [f"client{index}" for index in range(5)]
STAGES = ("large", "large_deep", "small", "small_deep", "operands", "sanitizer", "single_node", "lift")
WASM_HEADER = b"\0asm\1\0\0\0"
# Only the first client differs between releases. With this one, it has the frequent bug.
BUGGY_RELEASE = "buggy"


def create_builds(release: str) -> list[bytes]:
    return [WASM_HEADER + name.encode() for name in (release, *CLIENT_NAMES[1:])]


def create_spec(contents: list[bytes], **options: object) -> api.CampaignSpec:
    digests = (hashlib.sha256(content).hexdigest() for content in contents)
    builds = {
        name: api.BuildReference(item, "wasm") for name, item in zip(CLIENT_NAMES, digests, strict=True)
    }
    return api.CampaignSpec(api.BuildSet("simulated", 1, builds), **options)


BUGGY_SPEC = create_spec(create_builds(BUGGY_RELEASE))


def create_cause(index: int) -> Cause:
    behavior, trigger = Behavior("different_value", "deviation"), Trigger(rules=((f"rule {index}",),))
    summary = "a summary of about this length " * 3
    return Cause(f"signature-{index}", summary, (CLIENT_NAMES[0],), behavior, trigger)


def create_scenario(size: int) -> bytes:
    return random.randbytes(size // COMPRESSION_RATIO).ljust(size)


def create_reproduction(cause_index: int = 0) -> Reproduction:
    """Its height tells an analysis the cause."""
    clients = (CLIENT_NAMES[1],), (CLIENT_NAMES[0],)
    return Reproduction(create_scenario(HIT_SIZE), cause_index + 1, ("00", "01"), clients, "", 9, 1, 1)


def create_statistics(scenario_count: int) -> work.Statistics:
    actions = ("drop", "delay", "crash", "partition", "mutate", "duplicate", "inject", "submit", "skew")
    return work.Statistics(
        scenario_count,
        scenario_count,
        30_000 * scenario_count,
        node_count_histogram=dict.fromkeys((16, 24, 32, 48, 64), scenario_count // 5),
        fired_counts=dict.fromkeys(actions, scenario_count),
        compared_counts=dict.fromkeys(CLIENT_NAMES, 10 * scenario_count),
    )


def simulate_hit_batches(
    duplicates: Sequence[work.DuplicateHits], limits: tasks.ResultLimits, hit_size: int = HIT_SIZE
) -> tuple[tasks.HitBatch, ...]:
    """Return new scenarios for the hits of `duplicates`, which have one cause, that `limits` do not omit."""
    full_classes, classes = set(limits.full_classes), {}
    for item in () if limits.omits_hits else duplicates:
        if (hit_class := hash_hit_class(item.signature, item.hit_class)) not in full_classes:
            classes |= {create_scenario(hit_size): hit_class for _ in range(item.hit_count)}
    return create_hit_batches(classes, duplicates[0].signature, classes) if classes else ()


@lru_cache(maxsize=64)
def create_duplicates(variant: int, hit_count: int, cause_index: int = 0) -> tuple[work.DuplicateHits, ...]:
    """A few classes have most of the hits."""
    generator, signature = random.Random(variant), create_cause(cause_index).signature
    counts = Counter(min(MAX_HIT_CLASS, int(generator.paretovariate(1))) for _ in range(hit_count))
    return tuple(
        work.DuplicateHits(signature, count, create_reproduction(cause_index), hit_class=f"class-{hit_class}")
        for hit_class, count in counts.items()
    )


def simulate_unit(
    task: tasks.ExploreTask, limits: tasks.ResultLimits, has_bug: bool
) -> tuple[tasks.Explored, float]:
    """Return the merged result of all parts of `task`, as an agent packs it, and the seconds of one part."""
    seconds = task.event_budget / EVENTS_PER_SECOND
    scenario_count = task.scenario_limit or int(SCENARIOS_PER_SECOND * seconds)
    seconds = min(seconds, scenario_count / SCENARIOS_PER_SECOND)
    entry_count = CORPUS_ENTRIES_PER_SECOND * seconds
    if limits.corpus_size is not None:
        entry_count = min(entry_count, limits.corpus_size / CORPUS_ENTRY_SIZE)
    corpus = tuple(
        work.CorpusEntry(create_scenario(CORPUS_ENTRY_SIZE), (random.getrandbits(56),))
        for _ in range(int(entry_count * task.part_count + random.random()))
    )
    hit_count = int(HITS_PER_SECOND * seconds * task.part_count) * has_bug
    duplicates = create_duplicates(random.randrange(16), hit_count)
    batches = simulate_hit_batches(duplicates, limits)
    result = work.ExploreResult(
        create_statistics(scenario_count * task.part_count),
        corpus,
        duplicates=duplicates,
        audit_samples=(work.AuditSample(create_scenario(HIT_SIZE), "", b""),) if limits.has_audit else (),
    )
    outcome = tasks.Explored(
        result,
        stage_cpu_seconds=dict.fromkeys(STAGES, seconds * task.part_count / (len(STAGES) + 1)),
        hit_batches=batches,
        omitted_count=hit_count - sum(len(batch.hit_classes) for batch in batches),
    )
    return outcome, seconds


def simulate_task(assignment: tasks.Assignment, payloads: list[bytes]) -> tuple[tasks.Outcome, float]:
    """Return the outcome, and the seconds of each part on a real executor. No check finds anything."""
    match task := assignment.task:
        case tasks.ExploreTask():
            return simulate_unit(task, assignment.limits, assignment.build_set == BUGGY_SPEC.build_set)
        case tasks.AnalyzeTask():
            candidate = msgspec.msgpack.decode(payloads[0], type=Reproduction)
            minimized = None if task.is_sample else msgspec.structs.replace(candidate, scenario=b"minimized")
            return tasks.Analyzed(
                work.Analysis(create_cause(candidate.height - 1), minimized)
            ), ANALYSIS_SECONDS
        case tasks.ConfirmTask():
            confirmation = work.Confirmation(task.replay_count, task.replay_count)
            return tasks.Confirmed((confirmation,) * len(task.forms)), CONFIRMATION_SECONDS
        case tasks.RecheckTask():
            result = work.VerifyResult(FixResult("fixed"), work.ExploreResult(create_statistics(100)))
            return tasks.Rechecked(result), RECHECK_SECONDS
        case tasks.RerunTask():
            hit_count = len(select_scenarios(task, payloads))
            result = work.ExploreResult(create_statistics(hit_count))
            return tasks.Explored(result), RERUN_SECONDS_PER_HIT * hit_count / task.part_count
    return tasks.Audited(None), AUDIT_SECONDS
