"""Which stages search in a work unit (docs/search.md)."""

from msgspec import structs

from forkhunt.fuzzer import tuning
from forkhunt.fuzzer.baselines import BASELINES
from forkhunt.fuzzer.cluster_stages import ClusterStage, DaemonStage, DeepStage, OrdinaryStage, SanitizerStage
from forkhunt.fuzzer.escalation import EscalationStage
from forkhunt.fuzzer.message_stage import MessageStage, has_message_stage
from forkhunt.fuzzer.operands import OperandStage
from forkhunt.fuzzer.regressions import RegressionStage, has_regression_stage
from forkhunt.fuzzer.scheduler import Stage
from forkhunt.fuzzer.scripts.stages import RepairFunction, create_script_stages
from forkhunt.fuzzer.thread_stage import ThreadStage, has_thread_stage
from forkhunt.fuzzer.unit import SearchUnit
from forkhunt.model.work import SearchOptions
from forkhunt.runtimes.interface import select_coverage


def _create_small_options(unit: SearchUnit) -> SearchOptions | None:
    """Return the options of small clusters, unless the campaign has such sizes itself."""
    options, weights = unit.request.options, tuning.SMALL_NODE_COUNT_WEIGHTS
    # A small cluster has a node of every build, and one more that can be Byzantine.
    node_counts = tuple(max(count, len(unit.simulator.client_names) + 1) for count in weights)
    if max(node_counts) >= min(options.node_counts):
        return None
    return structs.replace(options, node_counts=node_counts, node_count_weights=tuple(weights.values()))


def create_stages(unit: SearchUnit, repair_builds: RepairFunction) -> dict[str, Stage]:
    """Return the stages that the strategy, the plug-in and the builds allow, by field of `StageWeights`."""
    options, protocol = unit.request.options, unit.simulator.protocol
    escalation = EscalationStage(unit) if unit.is_guided and options.stages.escalation else None
    stages = {}

    def add_cluster_stage(name: str, stage_type: type[ClusterStage], stage_options: SearchOptions) -> None:
        generator = unit.create_generator(name, stage_options)
        stage = stage_type(unit, generator, escalation.add_run if escalation else None)
        stages[name] = Stage(stage.run_iteration, has_costly_hits=stage_type is DeepStage)

    add_cluster_stage("large", OrdinaryStage, options)
    if has_regression_stage(unit):
        stages["regressions"] = Stage(RegressionStage(unit).run_iteration)
    if options.strategy in BASELINES:
        return stages
    if small_options := _create_small_options(unit):
        add_cluster_stage("small", OrdinaryStage, small_options)
    if escalation:
        stages["escalation"] = Stage(escalation.run_iteration, escalation.has_scenarios)
    if (
        unit.is_guided
        and protocol.has_variables
        and unit.corpus.is_started
        and select_coverage(unit.simulator.runtimes)
    ):
        stages["operands"] = Stage(OperandStage(unit).run_iteration)
    if unit.is_guided:
        unit.corpus.mark_started()
        stages |= create_script_stages(unit, repair_builds)
    if unit.is_guided and unit.corpus.is_started:
        generator = unit.create_generator("sanitizer", small_options or options)
        ordinary, deep = OrdinaryStage(unit, generator), DeepStage(unit, generator)
        large = OrdinaryStage(unit, unit.create_generator("large sanitizer", options))
        sanitizer = SanitizerStage(unit, [*[ordinary] * 8, deep, large])
        if sanitizer.client_names:
            stages["sanitizer"] = Stage(sanitizer.run_iteration)
    if protocol.has_connections:
        add_cluster_stage("daemon", DaemonStage, options)
        if has_message_stage(unit):
            stages["messages"] = Stage(MessageStage(unit).run_iteration)
        if has_thread_stage(unit):
            stages["threads"] = Stage(ThreadStage(unit).run_iteration)
    else:
        add_cluster_stage("large_deep", DeepStage, options)
        if small_options:
            add_cluster_stage("small_deep", DeepStage, small_options)
    return stages
