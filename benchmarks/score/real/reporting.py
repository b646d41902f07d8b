"""Prints the score of the real bugs."""

from collections import Counter
from collections.abc import Sequence
from typing import Final, get_args

from benchmarks.score.real.bugs import Kind
from benchmarks.score.real.trial import RealTrial

# Two stages of a work unit are counted apart from it.
_SEARCH_KINDS: Final = ("explore", "messages", "threads")


def format_real_trial(trial: RealTrial) -> str:
    """Return one line: how the bug was saved, or what the campaign saved instead."""
    if form := trial.get_saved_form():
        outcome = f"saved as {form.item_kind} {form.item_id} at {form.cpu_seconds:.0f} core-s"
        outcome += ", function not named" * (not trial.is_located())
    else:
        counts = Counter({form.item_id: form.attribution for form in trial.forms}.values())
        items = ", ".join(f"{count} {attribution}" for attribution, count in sorted(counts.items()))
        step = "hit, but not saved," if trial.is_hit else "missed"
        outcome = (
            f"{step} in {trial.cpu_seconds:.0f} core-s and {trial.scenario_count} scenarios; "
            f"findings and blocking reports: {items or 'none'}"
        )
    if total_s := sum(trial.task_cpu_seconds.values()):
        search_s = sum(trial.task_cpu_seconds.get(kind, 0) for kind in _SEARCH_KINDS)
        outcome += f"; {search_s / total_s:.0%} of the CPU in the search"
    return f"{trial.name:24} seed {trial.seed}: {outcome}"


def format_real_table(trials: Sequence[RealTrial]) -> str:
    """Return a Markdown table with a row for each kind of bug and seed."""
    lines = ["| Kind | Seed | Bugs | Saved | Function named | Missed |", "|---|---|---|---|---|---|"]
    for kind in get_args(Kind):
        for seed in sorted({trial.seed for trial in trials}):
            selected = [item for item in trials if (item.kind, item.seed) == (kind, seed)]
            forms = {item.name: item.get_saved_form() for item in selected}
            saved = [form for form in forms.values() if form]
            missed = ", ".join(name for name, form in forms.items() if form is None)
            located_count = sum(item.is_located() for item in selected)
            lines.append(f"| {kind} | {seed} | {len(forms)} | {len(saved)} | {located_count} | {missed} |")
    return "\n".join(lines)
