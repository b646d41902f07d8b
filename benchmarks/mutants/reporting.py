"""The benchmark's table, and the conditions under which it fails."""

from collections import Counter
from collections.abc import Iterator, Sequence
from typing import Final

from benchmarks.mutants.ground_truth import CLASSES
from benchmarks.mutants.outcomes import ERROR_VERDICT, Outcome
from benchmarks.mutants.running import Evaluation

_KIND_PRECEDENCE: Final = ("finding", "client_failure", "stall", "lag", "deviation")


def get_ending(outcome: Outcome) -> str:
    """Return the verdict if nothing blocks, and otherwise the first kind of blocker by precedence."""
    kinds = sorted({blocker.kind for blocker in outcome.blockers})
    return next((kind for kind in (*_KIND_PRECEDENCE, *kinds) if kind in kinds), outcome.verdict)


def get_attribution(evaluation: Evaluation) -> str | None:
    """Return which clients the blockers name, relative to the mutated one, or None without a blocker."""
    if not (evaluation.outcome and evaluation.outcome.blockers):
        return None
    clients = evaluation.outcome.get_named_clients()
    if clients - {evaluation.mutant.client}:
        return "names another client"
    return "names the client" if clients else "names no client"


def format_evaluation(evaluation: Evaluation) -> str:
    """Return one line about `evaluation`."""
    mutant, outcome = evaluation.mutant, evaluation.outcome
    ending = f" -> {get_ending(outcome)}" if outcome else ""
    return f"{mutant.name} {mutant.file}:{mutant.line} {mutant.operator}: {evaluation.truth_class}{ending}"


def format_table(evaluations: Sequence[Evaluation]) -> str:
    """Return a Markdown table of the count of mutants by ground truth, ending and attribution."""
    rows = {name: Counter[str]() for name in (*CLASSES, "all")}
    endings, attributions = set(), set()
    for evaluation in evaluations:
        cells = ["mutants"]
        if evaluation.outcome:
            cells.append(get_ending(evaluation.outcome))
            endings.add(cells[-1])
        if attribution := get_attribution(evaluation):
            cells.append(attribution)
            attributions.add(attribution)
        rows[evaluation.truth_class].update(cells)
        rows["all"].update(cells)
    columns = ["mutants", *(kind for kind in _KIND_PRECEDENCE if kind in endings)]
    columns += [*sorted(endings - {*_KIND_PRECEDENCE}), *sorted(attributions, reverse=True)]
    lines = [["ground truth", *columns], ["---"] * (len(columns) + 1)]
    lines += [[name, *(str(row[column]) for column in columns)] for name, row in rows.items()]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    return "\n".join(f"| {' | '.join(map(str.ljust, line, widths))} |" for line in lines)


def list_failures(evaluations: Sequence[Evaluation], baseline: Outcome | None) -> Iterator[str]:
    """Yield a message for each result that fails the benchmark."""
    # A gate that is never `clean` would otherwise pass.
    if baseline and baseline.verdict != "clean":
        yield f"the unpatched builds are {baseline.verdict}, expected clean: {baseline.blockers}"
    for evaluation in evaluations:
        verdict = evaluation.outcome.verdict if evaluation.outcome else None
        if verdict == ERROR_VERDICT or (verdict == "clean" and evaluation.truth.must_block):
            yield f"{format_evaluation(evaluation)} ({evaluation.patch})"
